package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;

/**
 * Finds the nodes that are far slower than most. Neither measure grows with a node's queues, so one
 * that is only busy is not slow. Both are compared with the median, so a cluster that is slow all
 * over has no slow node.
 */
final class SlowNodes {
  private static final int LEAST_STALLED_PERCENT = 50;
  private static final int STALLED_FACTOR = 4;
  private static final int LEAST_SYNC_MILLIS = 50;
  private static final int SYNC_FACTOR = 8;

  /** A node may seem well just because it leads nothing, so each relapse doubles its probation. */
  private static final int MOST_DOUBLINGS = 6;

  private final PlacementSettings.Patience patience;
  private final TreeMap<Integer, History> nodes = new TreeMap<>();
  private int medianStalledPercent;
  private int medianSyncMillis;

  private static final class History {
    int stalledPercent;
    int syncMillis;

    /** Null while it is well. */
    Slowness verdict;

    /** How many reports in a row have spoken against that. */
    int against;

    int doublings = -1;
  }

  SlowNodes(PlacementSettings.Patience patience) {
    this.patience = patience;
  }

  boolean isSlow(int node) {
    return nodes.containsKey(node) && nodes.get(node).verdict != null;
  }

  Map<Integer, Slowness> all() {
    var slow = new TreeMap<Integer, Slowness>();
    nodes.keySet().stream().filter(this::isSlow).forEach(it -> slow.put(it, nodes.get(it).verdict));
    return slow;
  }

  void hear(DirectoryProtocol.LoadReport report, Context context) {
    History node = nodes.computeIfAbsent(report.node(), _ -> new History());
    node.stalledPercent = report.stalledPercent();
    node.syncMillis = report.syncMillis();
    Slowness now = judge(node);
    node.against = (now == null) == (node.verdict == null) ? 0 : node.against + 1;
    if (now != null && node.against >= patience.down()) {
      context.mark("node found slow");
      node.doublings = Math.min(node.doublings + 1, MOST_DOUBLINGS);
    } else if (now == null
        && node.verdict != null
        && node.against >= (long) probation() << node.doublings) {
      context.mark("node no longer slow");
    } else {
      return;
    }
    node.verdict = now;
    node.against = 0;
  }

  private int probation() {
    return 4 * patience.down();
  }

  private Slowness judge(History node) {
    if (node.stalledPercent
        >= Math.max(LEAST_STALLED_PERCENT, STALLED_FACTOR * medianStalledPercent)) {
      return Slowness.CPU;
    }
    return node.syncMillis >= Math.max(LEAST_SYNC_MILLIS, (long) SYNC_FACTOR * medianSyncMillis)
        ? Slowness.DISK
        : null;
  }

  void tick(IntPredicate isDead) {
    nodes.keySet().removeIf(isDead::test);
    medianStalledPercent = median(it -> it.stalledPercent);
    medianSyncMillis = median(it -> it.syncMillis);
  }

  private int median(ToIntFunction<History> measure) {
    return nodes.values().stream()
        .mapToInt(measure)
        .sorted()
        .skip(nodes.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
