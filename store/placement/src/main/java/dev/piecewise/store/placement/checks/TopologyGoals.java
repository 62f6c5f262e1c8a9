package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** What the topology must come to, while no node is down. */
final class TopologyGoals {
  private TopologyGoals() {}

  /** Only holders have replicas, and unless some are pinned they differ by at most one. */
  static boolean isTidy(View view) {
    Topology topology = view.only(TopologyAgreementMonitor.class).latest();
    List<Integer> holders =
        topology.members().stream()
            .filter(clusterMember -> clusterMember.role() == ClusterMember.Role.HOLDER)
            .map(ClusterMember::id)
            .toList();
    return topology.groups().stream()
            .allMatch(replicaGroup -> holders.containsAll(replicaGroup.members()))
        && (topology.shards().stream().anyMatch(ReplicaGroup::pinned)
            || (isEven(topology, holders, List::contains)
                && isEven(topology, holders, (members, node) -> members.indexOf(node) == 0)));
  }

  private static boolean isEven(
      Topology topology, List<Integer> nodes, BiPredicate<List<Integer>, Integer> counts) {
    var spread =
        nodes.stream()
            .mapToLong(
                node ->
                    topology.shards().stream()
                        .filter(it -> counts.test(it.members(), node))
                        .count())
            .summaryStatistics();
    return spread.getMax() - spread.getMin() <= 1;
  }

  /** For an operator who asks in turn. Only a drain takes a pinned group off its nodes. */
  static boolean keepsPins(View view) {
    AnyOperator operator = view.only(AnyOperator.class);
    Map<Integer, List<Integer>> pins = new HashMap<>();
    List<ChangeOutcome> outcomes = operator.outcomes();
    for (int id = 0; id < outcomes.size(); id++) {
      if (outcomes.get(id) instanceof ChangeOutcome.Done) {
        switch (operator.changes().get(id)) {
          case TopologyChange.Move(int shard, List<Integer> to) -> pins.put(shard, to);
          case TopologyChange.Unpin(int shard) -> pins.remove(shard);
          case TopologyChange.Drain(int node) ->
              pins.replaceAll((_, nodes) -> nodes.stream().filter(it -> it != node).toList());
          default -> {}
        }
      }
    }
    return operator.unanswered() == 0
        && view.only(TopologyAgreementMonitor.class).latest().groups().stream()
            .allMatch(
                replicaGroup ->
                    replicaGroup.pinned() == pins.containsKey(replicaGroup.id())
                        && replicaGroup
                            .members()
                            .containsAll(pins.getOrDefault(replicaGroup.id(), List.of())));
  }
}
