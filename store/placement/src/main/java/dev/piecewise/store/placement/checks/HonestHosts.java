package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Tenancy;
import dev.piecewise.store.placement.Post;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The two halves of what a host's {@code ready} promises the directory. Breaking either erases a
 * needed replica only after two more moves, which is more than a search can be trusted to find.
 */
public final class HonestHosts implements Monitor {
  /** For each node, the highest epoch that any of its starts has been ready for. */
  private final TreeMap<Integer, Long> promised = new TreeMap<>();

  private final TreeMap<Integer, Chart> charts = new TreeMap<>();

  /** For each node, the groups that it is erasing. */
  private final TreeMap<Integer, TreeSet<Integer>> erasing = new TreeMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Sent(Ref<?> to, Chart chart, _) -> charts.put(to.node(), chart);
      case Event.Sent(Ref<?> to, Tenancy.Leave _, _) -> {
        long epoch = charts.get(to.node()).epoch();
        Require.that(
            epoch >= promised.getOrDefault(to.node(), epoch),
            "a host never erases on an older chart than it has been ready for");
        erasingOn(to.node()).add(Group.idOf(to.name()));
      }
      case Event.Delivered(Ref<?> to, Tenancy.Left(int group)) ->
          erasingOn(to.node()).remove(group);
      case Event.Sent(_, Post.Report report, _) -> reported(report);
      case Event.Crashed(int node, _) -> erasing.remove(node);
      default -> {}
    }
  }

  private void reported(Post.Report report) {
    int node = report.node();
    long ready = report.ready();
    Require.that(
        report.unsure().isPresent() || report.known() >= promised.getOrDefault(node, ready),
        "a host is never sure of an older chart than it has been ready for");
    promised.merge(node, ready, Math::max);
    for (int id : erasingOn(node)) {
      Group group = charts.get(node).group(id).orElseThrow();
      Require.that(
          !group.hosts().contains(node) || ready < group.epoch(),
          "a host is not ready for a replica that it is still erasing");
    }
  }

  private Set<Integer> erasingOn(int node) {
    return erasing.computeIfAbsent(node, _ -> new TreeSet<>());
  }
}
