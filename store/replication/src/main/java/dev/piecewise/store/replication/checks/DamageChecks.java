package dev.piecewise.store.replication.checks;

import static dev.piecewise.machine.Crash.EMPTY_DISK;
import static dev.piecewise.machine.Crash.INTACT_DISK;
import static dev.piecewise.machine.Crash.OLDER_DISK;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.ReplicationSettings.Batching;
import dev.piecewise.store.replication.ReplicationSettings.Retention;
import java.util.List;

/** What a node's repairs leave its replicas with, and clients that cannot keep up. */
final class DamageChecks {
  private static final Crash[] RESTARTS = {INTACT_DISK, EMPTY_DISK, OLDER_DISK};
  private static final Bounds STORMY = Bounds.standard().crashes(4).damagedDisks(3).timers(40);
  private static final Bounds TWO_LOSSES = STORMY.crashes(2).damagedDisks(2);

  /**
   * A node sets a damaged log aside and keeps its table. A founder's older disk never goes back so
   * far, but that of a member which began with nothing does.
   */
  private static final RaftScenario LOSING_A_LOG =
      RaftScenario.ofThree(new Demand(4, 2, 3)).withSpares(1);

  private static final RaftScenario SLOW =
      RaftScenario.ofThree(new Demand(8, 1, 3).atPace(1))
          .with(
              RaftPieces.TINY.with(
                  new Batching(2, RaftPieces.AMPLE_BYTES, 2, 1, RaftPieces.AMPLE_BYTES, 0)));

  /** Two commands use up the bytes that may wait for a client. */
  private static final RaftScenario LARGE =
      RaftScenario.ofThree(new Demand(8, 1, 2).sized(Log.PACE_BYTES / 2))
          .with(
              RaftPieces.TINY.with(
                  new Batching(2, RaftPieces.AMPLE_BYTES, 2, Log.PACE, Log.PACE_BYTES, 0)));

  /** More heartbeats than a run has timers, so no follower is ever silent for that long. */
  private static final RaftScenario PATIENT =
      RaftScenario.ofThree(new Demand(4, 0, 4))
          .with(RaftPieces.TINY.with(new Retention(1, 0, 1 << 20, 8)));

  private DamageChecks() {}

  static List<Check> all() {
    return List.of(
        losingALog(LOSING_A_LOG.safety("lost-log", RESTARTS)).search(deep(STORMY, 2_000)),
        losingALog(LOSING_A_LOG.refinement("lost-log", RESTARTS)).search(deep(STORMY, 1_000)),
        losingALog(LOSING_A_LOG.progress("lost-log", RESTARTS)).search(deep(STORMY, 1_000)),
        SLOW.safety("slow-client", RESTARTS)
            .reachesMark("entries refused")
            .search(deep(STORMY, 1_000)),
        SLOW.progress("slow-client", RESTARTS)
            .reachesMark("entries refused", "lead left to a deputy")
            .search(deep(STORMY, 3_000)),
        pausingReplay(LARGE.safety("large-commands", RESTARTS))
            .invariant(
                "at most two large commands wait for a follower's client",
                DamageChecks::isReplayBounded)
            .search(deep(STORMY, 500)),
        pausingReplay(LARGE.progress("large-commands", RESTARTS))
            .drawingSettings()
            .search(deep(STORMY, 500)),
        PATIENT
            .safety("short-silence", INTACT_DISK)
            .invariant(
                "a short silence costs no follower a snapshot", DamageChecks::noneNeedsASnapshot)
            .reachesMark("log truncated")
            .search(deep(Bounds.standard().crashes(1).timers(6), 1_000)),
        losingTwo("two-lost-logs").search(onceOneLags(Search.deep(TWO_LOSSES, 6_000, 200))),
        losingTwo("two-lost-logs-at-any-time").search(deep(TWO_LOSSES, 6_000)),
        losingTwo("second-loss-during-a-refill")
            .search(
                Search.deep(TWO_LOSSES.crashes(3), 3_000, 150)
                    .from(
                        "a lost log is partly refilled, and the third replica lacks a commit too",
                        DamageChecks::isPartlyRefilled,
                        onceOneLags(Search.deep(TWO_LOSSES.crashes(1), 50_000, 100)),
                        8)));
  }

  private static Check pausingReplay(Check check) {
    return check.reaches(
        "committed commands wait in the log",
        view ->
            RaftStates.any(
                view,
                each ->
                    !each.fetching()
                        && each.commitIndex() == each.lastIndex()
                        && each.applied() < each.stored()));
  }

  private static boolean isReplayBounded(View view) {
    AnyLogClient client = RaftStates.client(view);
    return !RaftStates.any(
        view,
        each -> !client.leads(each.node()) && each.applied() - client.applied(each.node()) > 2);
  }

  private static boolean noneNeedsASnapshot(View view) {
    return !RaftStates.any(
        view, one -> RaftStates.any(view, other -> other.lastIndex() < one.baseIndex()));
  }

  private static Check losingTwo(String name) {
    return RaftScenario.ofThree(new Demand(3, 1, 1))
        .promises(name)
        .faults(Faults.lossy().crashing(EMPTY_DISK))
        .reachesMark("too many logs lost");
  }

  /** Only a commit that the third replica lacks can be lost, and random runs soon hand it over. */
  private static Search onceOneLags(Search search) {
    return search.from(
        "a replica lacks a commit",
        view ->
            view.inFlight() == 0
                && RaftStates.client(view).asked() == 1
                && RaftStates.any(
                    view, each -> each.stored() < RaftStates.client(view).highestApplied()),
        deep(STORMY.crashes(0).damagedDisks(0), 50_000),
        8);
  }

  private static Check losingALog(Check check) {
    return check.reaches(
        "a blank log beside a client that has saved",
        view ->
            RaftStates.any(view, each -> isBlank(each) && each.applied() > 0 && !each.fetching()));
  }

  private static boolean isPartlyRefilled(View view) {
    long committed = RaftStates.client(view).highestApplied();
    List<ReplicaStatus> lacking =
        RaftStates.statuses(view).stream().filter(each -> each.stored() < committed).toList();
    return lacking.size() == 2
        && lacking.stream().anyMatch(each -> !each.trusted() && !isBlank(each));
  }

  private static boolean isBlank(ReplicaStatus replica) {
    return replica.members().voters().isEmpty();
  }

  private static Search deep(Bounds bounds, long runs) {
    return RaftScenario.onceFounded(Search.deep(bounds, runs, 400));
  }
}
