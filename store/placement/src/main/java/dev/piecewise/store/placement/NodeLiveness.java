package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What one leadership has heard from the hosts. It starts out taking nobody for down, except
 * removed nodes, which count as dead. But once a node has missed a report, its silence under
 * earlier leaders counts towards its death.
 */
final class NodeLiveness {
  private final TopologyStore topologyStore;
  private final PlacementSettings.Patience patience;

  /** The ticks since each node last reported. Absent for none. */
  private final TreeMap<Integer, Integer> silence = new TreeMap<>();

  /** The same as earlier leaders have logged it, until the node reports. */
  private final Map<Integer, Integer> earlierSilence;

  /** The highest epoch that each node has been ready for. Absent until it reports. */
  private final TreeMap<Integer, Long> ready = new TreeMap<>();

  /** The groups of which some host has a table, though its topology lacked them. */
  private final TreeSet<Integer> strayTables = new TreeSet<>();

  /** The nodes whose last reports said so. */
  private final TreeSet<Integer> slow = new TreeSet<>();

  NodeLiveness(TopologyStore topologyStore, PlacementSettings.Patience patience) {
    this.topologyStore = topologyStore;
    this.patience = patience;
    earlierSilence = LoggedObservations.byId(topologyStore.observations().silences());
  }

  /**
   * Returns whether the node is ready for more than it was. A node that keeps reporting a topology
   * which it cannot store counts as silent: its disk hangs, and moves to it would never end.
   */
  boolean hear(int node, long known, long epoch) {
    boolean readier = !isReady(node, epoch);
    if (readier) {
      ready.put(node, epoch);
    }
    if (readier || epoch >= known) {
      silence.remove(node);
      earlierSilence.remove(node);
    }
    return readier;
  }

  void hear(DirectoryProtocol.LoadReport load) {
    if (load.isSlow()) {
      slow.add(load.node());
    } else {
      slow.remove(load.node());
    }
  }

  boolean isSlow(int node) {
    return slow.contains(node);
  }

  void noteTablesOf(List<Integer> groups) {
    strayTables.addAll(groups);
  }

  boolean hasStrayTableOf(int group) {
    return strayTables.contains(group);
  }

  void tick(int nodes) {
    for (int node = 0; node < nodes; node++) {
      silence.put(node, Math.min(silenceOf(node), patience.dead()) + 1);
    }
  }

  boolean isReady(int node, long epoch) {
    return ready.containsKey(node) && ready.get(node) >= epoch;
  }

  boolean isUp(int node) {
    return ready.containsKey(node) && !isDown(node);
  }

  boolean isDown(int node) {
    return wasSeenDown(node) || isDead(node);
  }

  /** By this leadership alone. The first tick may come at once, so it does not count. */
  boolean wasSeenDown(int node) {
    return silenceOf(node) > patience.down();
  }

  boolean hasMissedAReport(int node) {
    return silenceOf(node) > 1;
  }

  boolean isDead(int node) {
    return wholeSilenceOf(node) > patience.dead();
  }

  /** What the next leader should go on from. */
  Map<Integer, Integer> silences() {
    var all = new TreeMap<>(earlierSilence);
    silence.keySet().stream()
        .filter(this::hasMissedAReport)
        .forEach(node -> all.put(node, (int) Math.min(wholeSilenceOf(node) - 1, patience.dead())));
    all.keySet().removeIf(topologyStore.draft()::isRemoved);
    return all;
  }

  private long wholeSilenceOf(int node) {
    return (long) silenceOf(node)
        + (hasMissedAReport(node) ? earlierSilence.getOrDefault(node, 0) : 0);
  }

  /** Whether enough of these nodes may be running for their group to agree on anything. */
  boolean mayAgree(List<Integer> members) {
    // A member that was declared lost is about to be dropped from its group's log.
    List<Integer> voters = topologyStore.draft().remaining(members);
    return 2 * voters.stream().filter(this::isDown).count() < voters.size();
  }

  /**
   * Whether the split that makes this child has a dead node on either side. One is enough to call
   * it off: the child has no quorum if another has restarted, and the parent needs its repair.
   */
  boolean hasLostANode(ReplicaGroup child) {
    Topology topology = topologyStore.draft();
    ReplicaGroup parent =
        topology.group(((ReplicaGroup.Birth) child.task().orElseThrow()).parent()).orElseThrow();
    List<Integer> heirs = topology.remaining(child.members());
    return heirs.isEmpty()
        || heirs.stream().anyMatch(this::isDead)
        || topology.remaining(parent.members()).stream().anyMatch(this::isDead);
  }

  private int silenceOf(int node) {
    return topologyStore.draft().isRemoved(node)
        ? Integer.MAX_VALUE
        : silence.getOrDefault(node, 0);
  }
}
