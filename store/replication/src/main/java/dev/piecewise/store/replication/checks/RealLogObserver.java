package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.replication.Replica;
import java.util.ArrayList;
import java.util.List;

/** Watches real replicas that were put back for a {@link LogModel}. */
final class RealLogObserver implements ModelImplementation.Portrait {
  static final ModelImplementation COUNTERPART =
      ModelImplementation.of(LogModel.class, RealLogObserver::replicas)
          .damageOnlyWhen(
              "the last damaged disk is repaired",
              view ->
                  view.all(RealLogObserver.class).stream().allMatch(log -> log.isRepaired(view)));

  private final String name;
  private final List<Integer> nodes;
  private final List<Object> committed = new ArrayList<>();
  private int lastDamaged = Log.NOBODY;

  private RealLogObserver(String name, List<Integer> nodes) {
    this.name = name;
    this.nodes = nodes;
  }

  private static Piece replicas(LogModel model) {
    List<Integer> spares =
        model.nodes().stream().filter(node -> !model.members().contains(node)).toList();
    return RaftPieces.real(model.name(), model.members(), spares, RaftPieces.TINY)
        .watchedBy("the log as its model", () -> new RealLogObserver(model.name(), model.nodes()));
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(_, Log.Apply(long position, Object command), _)
        && position == committed.size() + 1) {
      committed.add(command);
    } else if (event instanceof Event.Crashed(int node, Crash crash)
        && crash.damagesDisk()
        && nodes.contains(node)) {
      lastDamaged = node;
    }
  }

  @Override
  public LogModel asModel() {
    return LogModel.holding(name, nodes, committed);
  }

  private boolean isRepaired(View view) {
    if (lastDamaged == Log.NOBODY) {
      return true;
    }
    Replica replica = view.at(Log.REPLICA.at(lastDamaged, name), Replica.class);
    return replica != null && replica.hasStarted() && replica.status().trusted();
  }
}
