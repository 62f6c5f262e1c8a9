package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.TrueCharts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** What the chart must come to, while no node is down. */
final class Layouts {
  private Layouts() {}

  /** Only holders have replicas, and unless some are pinned they differ by at most one. */
  static boolean isTidy(View view) {
    Chart chart = view.only(TrueCharts.class).latest();
    List<Integer> holders =
        chart.members().stream()
            .filter(member -> member.role() == Member.Role.HOLDER)
            .map(Member::id)
            .toList();
    return chart.groups().stream().allMatch(group -> holders.containsAll(group.members()))
        && (chart.shards().stream().anyMatch(Group::pinned)
            || (isEven(chart, holders, List::contains)
                && isEven(chart, holders, (members, node) -> members.indexOf(node) == 0)));
  }

  private static boolean isEven(
      Chart chart, List<Integer> nodes, BiPredicate<List<Integer>, Integer> counts) {
    var spread =
        nodes.stream()
            .mapToLong(
                node ->
                    chart.shards().stream().filter(it -> counts.test(it.members(), node)).count())
            .summaryStatistics();
    return spread.getMax() - spread.getMin() <= 1;
  }

  /** For an operator who asks in turn. Only a drain takes a pinned group off its nodes. */
  static boolean keepsPins(View view) {
    AnyOperator operator = view.only(AnyOperator.class);
    Map<Integer, List<Integer>> pins = new HashMap<>();
    List<Outcome> outcomes = operator.outcomes();
    for (int id = 0; id < outcomes.size(); id++) {
      if (outcomes.get(id) instanceof Outcome.Done) {
        switch (operator.changes().get(id)) {
          case Change.Move(int shard, List<Integer> to) -> pins.put(shard, to);
          case Change.Unpin(int shard) -> pins.remove(shard);
          case Change.Drain(int node) ->
              pins.replaceAll((_, nodes) -> nodes.stream().filter(it -> it != node).toList());
          default -> {}
        }
      }
    }
    return operator.unanswered() == 0
        && view.only(TrueCharts.class).latest().groups().stream()
            .allMatch(
                group ->
                    group.pinned() == pins.containsKey(group.id())
                        && group.members().containsAll(pins.getOrDefault(group.id(), List.of())));
  }
}
