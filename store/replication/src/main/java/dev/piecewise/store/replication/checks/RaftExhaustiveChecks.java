package dev.piecewise.store.replication.checks;

import static dev.piecewise.machine.Crash.EMPTY_DISK;
import static dev.piecewise.machine.Crash.FOR_GOOD;
import static dev.piecewise.machine.Crash.INTACT_DISK;
import static dev.piecewise.machine.Crash.OLDER_DISK;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import java.util.List;

/**
 * Every state of three replicas, within small bounds. Founding needs all three and two messages in
 * flight, so most checks start after it, where a trusted pair gets by with one.
 */
final class RaftExhaustiveChecks {
  private static final RaftScenario ONE_COMMAND = RaftScenario.ofThree(new Demand(1, 0, 0));
  private static final RaftScenario ONE_READ = RaftScenario.ofThree(new Demand(1, 1, 0));
  private static final RaftScenario ONE_SNAPSHOT = RaftScenario.ofThree(new Demand(1, 0, 1));
  private static final RaftScenario ONE_CHANGE =
      RaftScenario.ofThree(new Demand(0, 0, 0).changing(List.of(List.of(3, 1, 2)))).withSpares(3);

  /** With two members, the one that is leaving is still needed to elect the other. */
  private static final RaftScenario SHRINKING =
      new RaftScenario(
          List.of(0, 1),
          List.of(),
          RaftPieces.TINY,
          new Demand(0, 0, 0).changing(List.of(List.of(1))));

  /** The faults of the store's plan. A check that has them counts there, whatever its bounds. */
  private static final Crash[] EVERY_DISK = {INTACT_DISK, EMPTY_DISK, OLDER_DISK};

  private static final Bounds CALM = Bounds.standard().timers(0).inFlight(2).queued(2);
  private static final Bounds ONE_CRASH = CALM.crashes(1).damagedDisks(1);

  private RaftExhaustiveChecks() {}

  static List<Check> all() {
    return List.of(
        changingLeader(ONE_COMMAND.safety("leader-restarts"))
            .faults(ofFirstLeader(EVERY_DISK))
            .search(Search.exhaustive(CALM.crashes(1))),
        changingLeader(ONE_COMMAND.asDirectory().safety("leader-restarts"))
            .faults(ofFirstLeader(EVERY_DISK))
            .search(Search.exhaustive(CALM.crashes(1))),
        changingLeader(ONE_COMMAND.safety("leader-dies"))
            .faults(ofFirstLeader(FOR_GOOD))
            .search(onceFounded(ONE_CRASH.timers(2))),
        inTwoTerms(ONE_SNAPSHOT.safety("snapshot", EMPTY_DISK))
            .reachesMark("snapshot installed")
            .search(onceFounded(ONE_CRASH.timers(2).inFlight(1))),
        inTwoTerms(ONE_CHANGE.safety("new-member"))
            .reachesMark("members changed", "lead handed over")
            .search(onceFounded(CALM)),
        changingLeader(ONE_COMMAND.refinement("older-disk"))
            .faults(ofFirstLeader(OLDER_DISK))
            .search(Search.exhaustive(ONE_CRASH)),
        changingLeader(ONE_READ.refinement("false-suspicion", EVERY_DISK))
            .reaches("two leaderships at once", RaftStates::hasTwoLeaderships)
            .search(onceFounded(CALM.timers(2).inFlight(1))),
        inTwoTerms(ONE_READ.with(RaftPieces.GATHERING).refinement("understudy", EVERY_DISK))
            .reachesMark("understudy answered first")
            .search(onceFounded(CALM.timers(1))),
        changingLeader(ONE_COMMAND.refinement("any-restart", EVERY_DISK))
            .search(onceFounded(CALM.crashes(1).timers(2).inFlight(1))),
        changingLeader(ONE_COMMAND.asDirectory().refinement("any-restart", EVERY_DISK))
            .search(onceFounded(CALM.crashes(1).timers(2).inFlight(1))),
        changingLeader(RaftScenario.ofThree(new Demand(0, 0, 0)).progress("founding", OLDER_DISK))
            .search(Search.exhaustive(ONE_CRASH)),
        changingLeader(ONE_SNAPSHOT.progress("any-crash", Crash.values()))
            .search(onceFounded(ONE_CRASH.timers(1).inFlight(1))),
        changingLeader(SHRINKING.progress("leader-leaves"))
            .search(Search.exhaustive(CALM.timers(1))),
        changingLeader(ONE_COMMAND.safety("leader-restarts-and-is-suspected"))
            .faults(ofFirstLeader(INTACT_DISK))
            .search(onceFounded(ONE_CRASH.timers(1)))
            .lengthy());
  }

  private static Check changingLeader(Check check) {
    return inTwoTerms(check).reaches("another leader", RaftStates::hasAnotherLeader);
  }

  private static Check inTwoTerms(Check check) {
    return check.onlyWhile(
        "there are at most two terms", view -> !RaftStates.any(view, each -> each.term() > 2));
  }

  private static Faults ofFirstLeader(Crash... crash) {
    return Faults.lossy().crashing(crash).onNodes(0);
  }

  private static Search onceFounded(Bounds bounds) {
    return RaftScenario.onceFounded(Search.exhaustive(bounds));
  }
}
