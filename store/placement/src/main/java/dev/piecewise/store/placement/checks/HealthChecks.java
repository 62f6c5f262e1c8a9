package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.HealthMonitor;
import java.util.List;
import java.util.stream.IntStream;

/** Real health monitors, on nodes whose disks have fixed delays. */
final class HealthChecks {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final String SHARD = ReplicaGroup.nameOf(0);
  private static final Topology TOPOLOGY =
      PlacementScenario.of(NODES.size(), List.of(0), List.of(NODES)).founding();

  private HealthChecks() {}

  /** Stands for a node: it measures once, and keeps what its one replica is told. */
  private static final class AnyNode implements Machine<Object> {
    private final int diskMillis;
    private Fitness told = Fitness.FIT;

    AnyNode(int diskMillis) {
      this.diskMillis = diskMillis;
    }

    @Override
    public void start(Context context) {
      var monitor = HealthMonitor.at(context.self().node());
      context.send(monitor.as(Placement.WATCHER), TOPOLOGY);
      context.send(monitor, new HealthMonitor.Measured(0, diskMillis, true, List.of()));
    }

    @Override
    public void receive(Object message, Context context) {
      if (message instanceof Log.SetFitness(Fitness fitness)) {
        told = fitness;
      }
    }
  }

  static List<Check> all() {
    return List.of(
        check("one-slow", List.of(1, 300, 30), List.of(1)).reachesMark("node found slow"),
        check("most-slow", List.of(1, 300, 100), List.of()));
  }

  private static Check check(String name, List<Integer> diskMillis, List<Integer> slow) {
    Piece monitors = Piece.real("health monitors").bind(HealthMonitor.blueprint());
    Piece nodes =
        Piece.model("any nodes")
            .bind(
                self -> new AnyNode(diskMillis.get(self.node())),
                Log.REPLICA,
                DirectoryProtocol.HOST);
    for (int node : NODES) {
      monitors = monitors.start(HealthMonitor.at(node));
      nodes = nodes.start(Log.REPLICA.at(node, SHARD));
    }
    return Check.named("placement.health." + name)
        .of(monitors)
        .within(nodes)
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .patience(10_000)
        .invariant(
            "only a node that is far slower than most is slow",
            view -> slow.containsAll(nodesTold(Fitness.SLOW, view)))
        .finishes(
            "each replica knows its fitness",
            view ->
                nodesTold(Fitness.SLOW, view).equals(slow)
                    && nodesTold(Fitness.COLD, view).isEmpty())
        .search(Search.deep(Bounds.standard().crashes(1).duplicates(4).timers(300), 30, 1_500));
  }

  private static List<Integer> nodesTold(Fitness fitness, View view) {
    return IntStream.range(0, NODES.size())
        .boxed()
        .filter(
            node -> {
              AnyNode it = view.at(Log.REPLICA.at(node, SHARD), AnyNode.class);
              return it != null && it.told == fitness;
            })
        .toList();
  }
}
