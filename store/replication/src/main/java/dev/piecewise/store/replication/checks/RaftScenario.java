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
    List<Integer> members,
    List<Integer> spares,
    ReplicationSettings settings,
    Demand demand,
    String log) {
  static final String NAME = "0";

  RaftScenario(
      List<Integer> members, List<Integer> spares, ReplicationSettings settings, Demand demand) {
    this(members, spares, settings, demand, NAME);
  }

  static RaftScenario ofThree(Demand demand) {
    return new RaftScenario(List.of(0, 1, 2), List.of(), RaftPieces.TINY, demand);
  }

  /**
   * Begins a search where the first leader leaderships, with all of its budgets unspent. The way
   * there may take a few timers, since nothing promises that a founding needs no heartbeat.
   */
  static Search onceFounded(Search search) {
    Search founding = Search.deep(Bounds.standard().timers(4), 10_000, 300);
    return search.from("the log is founded", RaftStates::isFounded, founding, 1);
  }

  RaftScenario withSpares(Integer... nodes) {
    return new RaftScenario(members, List.of(nodes), settings, demand, log);
  }

  RaftScenario with(ReplicationSettings other) {
    return new RaftScenario(members, spares, other, demand, log);
  }

  /** The directory's log has no dependencies, so a leader counts restarted followers sooner. */
  RaftScenario asDirectory() {
    return new RaftScenario(
        members, spares, settings, demand, ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY));
  }

  List<Integer> nodes() {
    return Stream.concat(members.stream(), spares.stream()).distinct().toList();
  }

  Check safety(String name, Crash... crashes) {
    return safety(name, List.of(), crashes);
  }

  Check safety(String name, List<Piece> others, Crash... crashes) {
    Piece system =
        others.stream().reduce(LogPieces.promising(replicas()).and(clients()), Piece::and);
    return withInvariants(named("safety", name, crashes).of(system));
  }

  Check withInvariants(Check check) {
    return DurabilityInvariants.addTo(RaftInvariants.addTo(check), log);
  }

  /** Only what clients are promised, for faults beyond those that the invariants assume. */
  Check promises(String name) {
    return Check.named("replication.safety." + name)
        .of(LogPieces.promising(replicas()).and(clients()));
  }

  Check refinement(String name, Crash... crashes) {
    return named("refines-log", name, crashes)
        .of(replicas())
        .refines(
            LogPieces.model(
                log, members, spares.stream().filter(node -> !members.contains(node)).toList()))
        .within(clients());
  }

  Check progress(String name, Crash... crashes) {
    return progress(name, List.of(), crashes);
  }

  Check progress(String name, List<Piece> others, Crash... crashes) {
    return named("progress", name, crashes)
        .of(others.stream().reduce(replicas().and(clients()), Piece::and))
        .patience(10_000)
        .finishes("a leader serves, and all have caught up", RaftStates::isSettledOrExcused);
  }

  private Check named(String kind, String name, Crash... crashes) {
    return Check.named("replication." + kind + (log.equals(NAME) ? "." : ".directory.") + name)
        .faults(Faults.lossy().crashing(crashes))
        .damageOnlyWhen("the last damaged disk is repaired", DamagedDiskMonitor::areDone);
  }

  private Piece replicas() {
    return RaftPieces.ownedForAnyClient(RaftPieces.replicas(log, members, spares, settings));
  }

  private Piece clients() {
    return LogPieces.anyClient(log, nodes(), demand).watchedBy("repairs", DamagedDiskMonitor::new);
  }
}
