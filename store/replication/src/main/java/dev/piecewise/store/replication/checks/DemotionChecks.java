package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;

/**
 * A silent member is demoted to a learner and promoted again, while nodes restart and disks go
 * back.
 */
final class DemotionChecks {
  private static final Crash[] RESTARTS = {Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK};
  private static final Bounds STORMY =
      Bounds.standard().crashes(4).damagedDisks(3).duplicates(20).timers(120);
  private static final String PROMOTED = "member promoted";

  private static final RaftScenario THREE =
      RaftScenario.ofThree(new Demand(12, 6, 4)).with(RaftPieces.DEMOTING);

  /** Changes the leader, replaces a member that may be the demoted one, and shrinks. */
  private static final RaftScenario MOVING =
      RaftScenario.ofThree(
              new Demand(8, 4, 2)
                  .changing(List.of(List.of(1, 0, 2), List.of(0, 1, 3), List.of(3, 0))))
          .withSpares(3)
          .with(RaftPieces.DEMOTING);

  private DemotionChecks() {}

  static List<Check> all() {
    return List.of(
        THREE
            .safety("demotion", RESTARTS)
            .reachesMark(PROMOTED)
            .reaches("two members are elected from their disks", DemotionChecks::haveTwoRestarted)
            .search(onceDemoted(4_000)),
        THREE.refinement("demotion", RESTARTS).reachesMark(PROMOTED).search(onceDemoted(1_000)),
        THREE.progress("demotion", Crash.values()).reachesMark(PROMOTED).search(onceDemoted(2_000)),
        MOVING
            .safety("demotion-and-moves", RESTARTS)
            .invariant(
                "every commit is on most of the assigned nodes", DemotionChecks::haveMostVotes)
            .reachesMark(PROMOTED, "members changed")
            .search(RaftScenario.onceFounded(Search.deep(STORMY, 2_000, 600))),
        MOVING
            .progress("demotion-and-moves", Crash.values())
            .reachesMark(PROMOTED, "members changed")
            .search(RaftScenario.onceFounded(Search.deep(STORMY, 2_000, 400))));
  }

  private static boolean haveTwoRestarted(View view) {
    return RaftStates.any(view, it -> it.elected() && !it.trusted() && hasDemoted(it));
  }

  private static boolean haveMostVotes(View view) {
    return !RaftStates.any(
        view,
        it ->
            hasDemoted(it)
                && 2 * (it.members().voters().size() / 2 + 1) <= it.members().assigned().size());
  }

  private static boolean hasDemoted(ReplicaStatus replica) {
    return replica.members().assigned().stream().anyMatch(replica.members()::isDemoted);
  }

  /** From the first mark of a demotion, which has yet to commit. */
  private static Search onceDemoted(long runs) {
    Search silence =
        RaftScenario.onceFounded(Search.deep(Bounds.standard().timers(12), 50_000, 60));
    return Search.deep(STORMY, runs, 400)
        .from(
            "a demotion has begun",
            view -> RaftStates.any(view, it -> !it.members().requested().isEmpty()),
            silence,
            16);
  }
}
