package dev.piecewise.store.proof;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.participant.Handover;
import dev.piecewise.store.participant.Notary;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.checks.Replicas;
import dev.piecewise.store.table.Batch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The whole store while it reshards and crashes, with logs that may be cited, as on a node. */
class CitedPlacesTest {
  private static final long PLACE = 0;

  @Test
  void everyCitationNamesACommittedPlace() {
    Piece replicas =
        Piece.real("replication")
            .bind(
                self -> new Replica(Replicas.TINY, PLACE, Group.idOf(self.name())),
                Log.REPLICA,
                Raft.PEER);
    Piece notaries =
        Piece.real("notary")
            .bind(_ -> new Notary(), Vouching.NOTARY)
            .start(
                Resharded.SITES.nodes().stream().map(Vouching.NOTARY::at).toArray(Ref<?>[]::new));
    Check check =
        Resharded.onLogs(
                "store.citations",
                replicas,
                it -> it.and(notaries).watchedBy("cited", CitedPlaces::new))
            .invariant("leaders have the cited origins", CitedPlaces::leadersHaveTheOrigins)
            .invariant("a cited term has begun", CitedPlaces::termsHaveBegun)
            .search(Search.deep(Resharded.STORM, 12, 20_000));
    for (Class<?> carrier :
        List.of(
            Shard.CitableVote.class,
            Shard.CitingDecide.class,
            Fellow.CitableStance.class,
            Handover.Citable.class,
            Batch.class)) {
      check =
          check.reaches(
              "a citation in a " + carrier.getSimpleName(),
              view -> view.only(CitedPlaces.class).hasSeenOneIn(carrier));
    }
    CheckTests.assertPasses(check, Options.standard().traces(Path.of("target", "traces")));
  }
}
