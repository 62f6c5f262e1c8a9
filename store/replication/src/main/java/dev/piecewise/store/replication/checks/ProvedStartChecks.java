package dev.piecewise.store.replication.checks;

import static dev.piecewise.machine.Crash.EMPTY_DISK;
import static dev.piecewise.machine.Crash.INTACT_DISK;
import static dev.piecewise.machine.Crash.OLDER_DISK;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.Replication;
import java.util.List;

/** Replicas keep their clearances through restarts, beside others whose disks are damaged. */
final class ProvedStartChecks {
  private static final String KEPT = "clearance kept";
  private static final String VOUCHED = "clearance kept on an operator's word";
  private static final String ERASED = "clearance erased";
  private static final Crash[] RESTARTS = {INTACT_DISK, EMPTY_DISK, OLDER_DISK};
  private static final Bounds CALM = Bounds.standard().timers(0).inFlight(1).queued(2);
  private static final Bounds STORMY =
      Bounds.standard().crashes(6).damagedDisks(3).duplicates(20).timers(120);

  private static final RaftScenario THREE =
      RaftScenario.ofThree(new Demand(12, 6, 4)).with(RaftPieces.DEMOTING);

  private static final RaftScenario MOVING =
      RaftScenario.ofThree(
              new Demand(8, 4, 2).changing(List.of(List.of(3, 1, 2), List.of(4, 0, 3))))
          .withSpares(3, 4)
          .with(RaftPieces.DEMOTING);

  private ProvedStartChecks() {}

  static List<Check> all() {
    RaftScenario small = RaftScenario.ofThree(new Demand(1, 0, 0));
    return List.of(
        safety(small, "proved-start", Search.exhaustive(CALM.crashes(1).damagedDisks(1)))
            .faults(Faults.lossy().crashing(RESTARTS).onNodes(1)),
        safety(THREE, "proved-starts", Search.deep(STORMY, 4_000, 400))
            .reachesMark(ERASED, "snapshot installed", "entries overwritten"),
        safety(THREE.asDirectory(), "proved-starts", Search.deep(STORMY, 2_000, 400)),
        safety(MOVING, "proved-starts-and-moves", Search.deep(STORMY, 2_000, 600))
            .reachesMark("members changed"),
        THREE
            .progress("proved-starts", List.of(proofs(THREE)), Crash.values())
            .reachesMark(KEPT, VOUCHED, ERASED)
            .search(onceStored(THREE, Search.deep(STORMY, 4_000, 300))));
  }

  private static Check safety(RaftScenario scenario, String name, Search search) {
    return scenario
        .safety(name, List.of(proofs(scenario)), RESTARTS)
        .invariant("no start is fenced by its own registration", ProvedStartChecks::noneIsFenced)
        .reachesMark(KEPT, VOUCHED)
        .search(onceStored(scenario, search));
  }

  private static Piece proofs(RaftScenario scenario) {
    return RaftPieces.diskProofs(scenario.log(), scenario.nodes());
  }

  /** No node has two processes here, so a later registration would be of the replica's own disk. */
  private static boolean noneIsFenced(View view) {
    return RaftStates.replicas(view).stream()
        .filter(replica -> replica.status().trusted())
        .noneMatch(replica -> RaftStates.any(view, other -> isFenced(replica, other)));
  }

  /** A leader that has been deposed may have registered it in vain. */
  private static boolean isFenced(Replica replica, ReplicaStatus other) {
    ReplicaStatus own = replica.status();
    return other.elected()
        && other.term() >= own.term()
        && other.registrations().stream()
            .anyMatch(it -> it.node() == own.node() && it.epoch() > replica.clearedEpoch());
  }

  private static Search onceStored(RaftScenario scenario, Search search) {
    return search.from(
        "every founder has stored its clearance",
        view ->
            RaftStates.isFounded(view)
                && view.only(AnyDiskProofs.class).hasToldAll()
                && scenario.members().stream()
                    .map(node -> view.durableDisk(Log.REPLICA.at(node, scenario.log())))
                    .allMatch(Replication::hasClearanceIn),
        Search.deep(Bounds.standard().timers(4), 10_000, 300),
        1);
  }
}
