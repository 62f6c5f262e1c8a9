package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * All nodes tell one history: an epoch has one chart, which gives every slot one owner. And a chart
 * is never early: it gives a child its slots only once its parent has said that it has them. A node
 * that has been removed stays so, and is given no replica.
 */
public final class TrueCharts implements Monitor {
  private final TreeMap<Long, Chart> charts = new TreeMap<>();
  private final TreeSet<Long> splitsDone = new TreeSet<>();

  /** The latest chart that any node has shown, or {@link Chart#NONE}. */
  public Chart latest() {
    return charts.isEmpty() ? Chart.NONE : charts.get(charts.lastKey());
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Sent(_, Resharding.SplitDone done, _) -> splitsDone.add(done.epoch());
      case Event.Sent(_, Chart chart, _) -> judge(chart);
      default -> {}
    }
  }

  private void judge(Chart chart) {
    Chart before = charts.put(chart.epoch(), chart);
    Require.that(before == null || before.equals(chart), "an epoch has one chart");
    if (before == null) {
      Optional.ofNullable(charts.lowerEntry(chart.epoch()))
          .ifPresent(earlier -> judgeRemovals(earlier.getValue(), chart));
      Optional.ofNullable(charts.higherEntry(chart.epoch()))
          .ifPresent(later -> judgeRemovals(chart, later.getValue()));
    }
    for (ShardMap.Range range : chart.map().ranges()) {
      Require.that(
          range.epoch() == ShardMap.FOUNDING || splitsDone.contains(range.epoch()),
          "a chart shows only splits that are done");
    }
  }

  private static void judgeRemovals(Chart earlier, Chart later) {
    for (Member member : earlier.members()) {
      if (earlier.isRemoved(member.id())) {
        Require.that(later.isRemoved(member.id()), "a removed node stays removed");
        Require.that(
            earlier.hasReplicasOn(member.id()) || !later.hasReplicasOn(member.id()),
            "a removed node is given no replica");
      }
    }
  }
}
