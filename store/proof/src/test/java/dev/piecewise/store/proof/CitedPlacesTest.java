package dev.piecewise.store.proof;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import dev.piecewise.store.participant.SplitTransfer;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.TableBatch;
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
                self -> new Replica(RaftPieces.TINY, PLACE, ReplicaGroup.idOf(self.name())),
                Log.REPLICA,
                Raft.PEER);
    Piece notaries =
        Piece.real("notary")
            .bind(_ -> new RecoveryPointFetcher(), RecoveryPointCheck.NOTARY)
            .start(
                ReshardingChecks.SITES.nodes().stream()
                    .map(RecoveryPointCheck.NOTARY::at)
                    .toArray(Ref<?>[]::new));
    Check check =
        ReshardingChecks.onLogs(
                "store.citations",
                replicas,
                it -> it.and(notaries).watchedBy("cited", CitedPlaces::new))
            .invariant("leaders have the cited origins", CitedPlaces::leadersHaveTheOrigins)
            .invariant("a cited term has begun", CitedPlaces::termsHaveBegun)
            .search(Search.deep(ReshardingChecks.STORM, 12, 20_000));
    for (Class<?> carrier :
        List.of(
            Shard.VotedWithPosition.class,
            Shard.DecideWithDependencies.class,
            PeerShard.VoteReportWithPosition.class,
            SplitTransfer.WithDependencies.class,
            TableBatch.class)) {
      check =
          check.reaches(
              "a citation in a " + carrier.getSimpleName(),
              view -> view.only(CitedPlaces.class).hasSeenOneIn(carrier));
    }
    CheckTests.assertPasses(check, Options.standard().traces(Path.of("target", "traces")));
  }
}
