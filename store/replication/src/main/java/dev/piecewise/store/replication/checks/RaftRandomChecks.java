package dev.piecewise.store.replication.checks;

import static dev.piecewise.machine.Crash.EMPTY_DISK;
import static dev.piecewise.machine.Crash.INTACT_DISK;
import static dev.piecewise.machine.Crash.OLDER_DISK;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.replication.ReplicationSettings.Batching;
import dev.piecewise.store.replication.ReplicationSettings.Retention;
import java.util.List;

/** Long random runs, with many commands, terms and crashes. */
final class RaftRandomChecks {
  private static final Crash[] RESTARTS = {INTACT_DISK, EMPTY_DISK, OLDER_DISK};
  private static final Bounds STORMY =
      Bounds.standard().crashes(6).damagedDisks(4).duplicates(40).timers(120);

  private static final RaftScenario THREE = RaftScenario.ofThree(new Demand(12, 12, 8));

  private static final RaftScenario DIRECTORY = THREE.asDirectory();

  /** A client that is slow to take commands, so that a new leader has to wait for it. */
  private static final RaftScenario PACED =
      RaftScenario.ofThree(new Demand(12, 12, 8).atPace(1))
          .with(
              RaftPieces.TINY.with(
                  new Batching(2, RaftPieces.AMPLE_BYTES, 2, 1, RaftPieces.AMPLE_BYTES, 2)));

  /** One entry to a message, so that an old entry can arrive without the new leader's mark. */
  private static final RaftScenario UNBATCHED =
      RaftScenario.ofThree(new Demand(20, 20, 0).atPace(2))
          .with(
              RaftPieces.TINY.with(
                  new Batching(1, RaftPieces.AMPLE_BYTES, 2, 2, RaftPieces.AMPLE_BYTES, 0)));

  private static final RaftScenario BUSY =
      RaftScenario.ofThree(new Demand(60, 10, 10).atPace(3))
          .with(
              RaftPieces.TINY
                  .with(new Batching(8, 1, 40, 5, RaftPieces.AMPLE_BYTES, 4))
                  .with(new Retention(2, 256, 1024, 0)));

  /** Replaces the leader, then two members at once, then shrinks. */
  private static final RaftScenario MOVING =
      RaftScenario.ofThree(
              new Demand(8, 8, 4)
                  .changing(List.of(List.of(3, 1, 2), List.of(4, 0, 3), List.of(0, 4))))
          .withSpares(3, 4)
          .with(RaftPieces.GATHERING);

  private static final RaftScenario GROWING =
      RaftScenario.ofThree(new Demand(12, 24, 0).changing(List.of(List.of(0, 1, 2, 3))))
          .withSpares(3);

  private static final RaftScenario FIVE =
      new RaftScenario(List.of(0, 1, 2, 3, 4), List.of(), RaftPieces.TINY, new Demand(4, 2, 2));

  private static final RaftScenario ALONE =
      new RaftScenario(List.of(0), List.of(), RaftPieces.TINY, new Demand(4, 2, 2));

  private RaftRandomChecks() {}

  /** Whatever else a run is for, it may as well be held to the invariants. */
  static List<Check> all() {
    return declared().stream()
        .map(
            check ->
                check.invariants().isEmpty()
                    ? DurabilityInvariants.addTo(RaftInvariants.addTo(check))
                    : check)
        .map(check -> check.finishes().isEmpty() ? check : withProperLeaders(check))
        .toList();
  }

  /** Not in the exhaustive checks, where each such promise costs a pass over all the states. */
  private static Check withProperLeaders(Check check) {
    return check
        .finishes("the preferred member leads", RaftStates::isLedAsPreferredOrExcused)
        .finishes("a leader without a quorum steps down", RaftStates::noLeaderIsAlone);
  }

  private static List<Check> declared() {
    return List.of(
        stormy(THREE.safety("deep", RESTARTS))
            .drawingSettings()
            .reachesMark("snapshot installed", "entries overwritten", "lead handed over")
            .search(Search.deep(STORMY, 4_000, 600)),
        UNBATCHED
            .safety("duelling-leaders")
            .reaches("two leaderships at once", RaftStates::hasTwoLeaderships)
            .reachesMark("entries overwritten")
            .search(onceFounded(STORMY.crashes(0).damagedDisks(0), 4_000, 400)),
        UNBATCHED
            .safety("overtaken-leader", RESTARTS)
            .reachesMark("entries overwritten", "suspect cleared")
            .search(onceOvertaken(STORMY, 6_000, 80)),
        stormy(DIRECTORY.safety("deep", RESTARTS)).search(Search.deep(STORMY, 4_000, 600)),
        UNBATCHED
            .asDirectory()
            .safety("overtaken-leader", RESTARTS)
            .reachesMark("entries overwritten", "suspect cleared")
            .search(onceOvertaken(STORMY, 6_000, 80)),
        GROWING
            .safety("overtaken-with-a-learner")
            .reachesMark("suspect cleared")
            .search(onceOvertaken(STORMY, 2_000, 80)),
        stormy(BUSY.safety("busy", RESTARTS))
            .drawingSettings()
            .reaches("50 messages in flight", view -> view.inFlight() >= 50)
            .search(onceFounded(STORMY, 500, 1_500)),
        moving(MOVING.safety("moving", RESTARTS))
            .drawingSettings()
            .search(onceFounded(STORMY, 2_000, 800)),
        shrinkingOntoTheDead(),
        stormy(FIVE.safety("five", RESTARTS)).search(onceFounded(STORMY, 1_000, 600)),
        ALONE
            .progress("alone", INTACT_DISK)
            .reachesMark("log truncated")
            .search(Search.deep(STORMY, 300, 150)),
        stormy(THREE.progress("deep", Crash.values()))
            .reachesMark("snapshot installed", "leader cut off")
            .search(onceFounded(STORMY, 20_000, 300)),
        DIRECTORY
            .withInvariants(stormy(DIRECTORY.progress("deep", Crash.values())))
            .reachesMark("snapshot installed", "leader cut off")
            .search(onceFounded(STORMY, 20_000, 300)),
        stormy(BUSY.progress("busy", RESTARTS))
            .drawingSettings()
            .search(onceFounded(STORMY, 300, 800)),
        moving(MOVING.progress("moving", Crash.values())).search(onceFounded(STORMY, 5_000, 500)),
        stormy(PACED.refinement("deep", RESTARTS))
            .drawingSettings()
            .reaches("two leaderships at once", RaftStates::hasTwoLeaderships)
            .reachesMark("snapshot installed", "understudy answered first")
            .search(onceFounded(STORMY, 3_000, 400)),
        DIRECTORY
            .withInvariants(stormy(PACED.asDirectory().refinement("deep", RESTARTS)))
            .reaches("two leaderships at once", RaftStates::hasTwoLeaderships)
            .reachesMark("snapshot installed", "understudy answered first")
            .search(onceFounded(STORMY, 3_000, 400)),
        moving(MOVING.refinement("moving", RESTARTS)).search(onceFounded(STORMY, 500, 600)));
  }

  /** The member dies before the change is asked for, so the leader can know better. */
  private static Check shrinkingOntoTheDead() {
    int dead = 2;
    return RaftScenario.ofThree(
            new Demand(2, 0, 0).changing(List.of(List.of(0, dead), List.of(dead, 3))))
        .withSpares(3)
        .safety("shrinking-onto-the-dead", Crash.FOR_GOOD)
        .onlyWhile(
            "nothing is asked until a member is gone",
            view -> RaftStates.client(view).asked() == 0 || RaftStates.client(view).isGone(dead))
        .invariant(
            "no change begins that has no quorum", view -> !RaftStates.isChangingMembers(view))
        .reaches("all is asked", view -> RaftStates.client(view).asked() == 4)
        .search(onceFounded(Bounds.standard().crashes(1).timers(10), 2_000, 200));
  }

  private static Check moving(Check check) {
    return stormy(check)
        .reaches("a joint membership", RaftStates::isChangingMembers)
        .reachesMark("members changed");
  }

  private static Check stormy(Check check) {
    return check
        .reaches("three crashes", view -> view.crashes() >= 3)
        .reaches("another leader", RaftStates::hasAnotherLeader);
  }

  private static Search onceFounded(Bounds bounds, long runs, int stepsEach) {
    return RaftScenario.onceFounded(Search.deep(bounds, runs, stepsEach));
  }

  /** Random runs seldom keep a deposed leader in the dark for long, so these begin with one. */
  private static Search onceOvertaken(Bounds bounds, long runs, int stepsEach) {
    Search overtaking = onceFounded(STORMY.crashes(0).damagedDisks(0), 50_000, 300);
    return Search.deep(bounds, runs, stepsEach)
        .from("a leader is overtaken", RaftStates::hasOvertakenLeader, overtaking, 8);
  }
}
