package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.replication.ReplicationSettings;
import java.util.List;
import java.util.stream.Stream;

/** Real replicas with any client, and the three kinds of check that are made of them. */
record RaftScenario(
    List<Integer> members, List<Integer> spares, ReplicationSettings settings, Demand demand) {
  static final String NAME = "0";
  private static final String DIRECTORY = ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY);

  static RaftScenario ofThree(Demand demand) {
    return new RaftScenario(List.of(0, 1, 2), List.of(), RaftPieces.TINY, demand);
  }

  /**
   * Begins a search where the first leader reigns, with all of its budgets unspent. The way there
   * may take a few timers, since nothing promises that a founding needs no heartbeat.
   */
  static Search onceFounded(Search search) {
    Search founding = Search.deep(Bounds.standard().timers(4), 10_000, 300);
    return search.from("the log is founded", RaftStates::isFounded, founding, 1);
  }

  RaftScenario withSpares(Integer... nodes) {
    return new RaftScenario(members, List.of(nodes), settings, demand);
  }

  RaftScenario with(ReplicationSettings other) {
    return new RaftScenario(members, spares, other, demand);
  }

  Check safety(String name, Crash... crashes) {
    Piece system = LogPieces.promising(replicas()).and(clients());
    return DurabilityInvariants.addTo(
        RaftInvariants.addTo(named("safety." + name, crashes).of(system)));
  }

  /** Only what clients are promised, for faults beyond those that the invariants assume. */
  Check promises(String name) {
    return Check.named("replication.safety." + name)
        .of(LogPieces.promising(replicas()).and(clients()));
  }

  /** The directory's log has no dependencies, so a leader counts restarted followers sooner. */
  Check safetyAsDirectory(String name, Crash... crashes) {
    Piece system = LogPieces.promising(replicas(DIRECTORY)).and(clients(DIRECTORY));
    return RaftInvariants.addTo(named("safety.directory." + name, crashes).of(system));
  }

  Check refinement(String name, Crash... crashes) {
    return refinementOf(NAME, name, crashes);
  }

  Check refinementAsDirectory(String name, Crash... crashes) {
    return RaftInvariants.addTo(refinementOf(DIRECTORY, "directory." + name, crashes));
  }

  Check progress(String name, Crash... crashes) {
    return progressOf(NAME, name, crashes);
  }

  Check progressAsDirectory(String name, Crash... crashes) {
    return RaftInvariants.addTo(progressOf(DIRECTORY, "directory." + name, crashes));
  }

  private Check refinementOf(String log, String name, Crash... crashes) {
    return named("refines-log." + name, crashes)
        .of(replicas(log))
        .refines(
            LogPieces.model(
                log, members, spares.stream().filter(node -> !members.contains(node)).toList()))
        .within(clients(log));
  }

  private Check progressOf(String log, String name, Crash... crashes) {
    return named("progress." + name, crashes)
        .of(replicas(log).and(clients(log)))
        .patience(10_000)
        .finishes("a leader serves, and all have caught up", RaftStates::isSettledOrExcused);
  }

  private static Check named(String name, Crash... crashes) {
    return Check.named("replication." + name)
        .faults(Faults.lossy().crashing(crashes))
        .damageOnlyWhen("the last damaged disk is repaired", DamagedDiskMonitor::areDone);
  }

  private Piece replicas() {
    return replicas(NAME);
  }

  private Piece replicas(String log) {
    return RaftPieces.ownedForAnyClient(RaftPieces.replicas(log, members, spares, settings));
  }

  private Piece clients() {
    return clients(NAME);
  }

  private Piece clients(String log) {
    List<Integer> nodes = Stream.concat(members.stream(), spares.stream()).distinct().toList();
    return LogPieces.anyClient(log, nodes, demand).watchedBy("repairs", DamagedDiskMonitor::new);
  }
}
