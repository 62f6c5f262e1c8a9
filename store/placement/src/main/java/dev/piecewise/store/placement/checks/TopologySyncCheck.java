package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Node 2 restarts again and again, on any of its earlier disks. When it takes its topology for
 * recent, at most one other node may have had a later one at that restart.
 */
final class TopologySyncCheck {
  private static final int RESTARTED = 2;
  private static final PlacementScenario SITES =
      PlacementScenario.of(4, List.of(0, 2), List.of(List.of(0, 1)));

  private TopologySyncCheck() {}

  private static final class Epochs implements Monitor {
    private final TreeMap<Integer, Long> shown = new TreeMap<>();
    private Map<Integer, Long> atTheRestart = Map.of();

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Sent(Ref<?> to, Topology topology, _) && to.node() != RESTARTED) {
        shown.put(to.node(), topology.epoch());
      } else if (event instanceof Event.Crashed) {
        atTheRestart = new TreeMap<>(shown);
      }
    }
  }

  static Check check() {
    List<TopologyChange> changes =
        List.of(
            new TopologyChange.Drain(3),
            new TopologyChange.Undrain(3),
            new TopologyChange.Drain(3));
    return Check.named("placement.topology-sync")
        .of(
            SITES
                .withModels(PlacementScenario.CALM, 0, List.of(0))
                .watchedBy("epochs", Epochs::new))
        .within(PlacementPieces.anyOperator(List.of(0), changes, 1))
        .faults(Faults.lossy().crashing(Crash.OLDER_DISK).onNodes(RESTARTED))
        .invariant("a topology sync overlooks one node at most", view -> overlooked(view) <= 1)
        .reaches("it overlooks one", view -> overlooked(view) == 1)
        .search(Search.deep(PlacementChecks.STORM.damagedDisks(4), 3_000, 200));
  }

  private static long overlooked(View view) {
    NodeAgent nodeAgent = view.at(DirectoryProtocol.HOST.at(RESTARTED), NodeAgent.class);
    if (nodeAgent == null || !nodeAgent.status().informed()) {
      return 0;
    }
    long epoch = nodeAgent.status().chart().epoch();
    return view.only(Epochs.class).atTheRestart.values().stream().filter(it -> it > epoch).count();
  }
}
