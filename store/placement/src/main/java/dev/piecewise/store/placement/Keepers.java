package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.shard.Resharding;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The nodes that keep a replica of a shard which has left them. It may be the last copy, so each
 * waits until one of the shard's present nodes has answered as its leader.
 */
final class Keepers {
  private final Register register;
  private final TreeMap<Integer, TreeSet<Integer>> byShard = new TreeMap<>();

  Keepers(Register register) {
    this.register = register;
  }

  void hear(Post.Report report, Context context) {
    for (int shard : report.kept()) {
      byShard.computeIfAbsent(shard, _ -> new TreeSet<>()).add(report.node());
      var probe = new Resharding.Weigh(context.self(Resharding.DIRECTOR));
      hostsOf(shard).forEach(node -> context.send(Resharding.at(node, shard), probe));
    }
  }

  void hear(Resharding.Weight answer, Context context) {
    if (byShard.containsKey(answer.shard()) && hostsOf(answer.shard()).contains(answer.leader())) {
      var served = new Post.Served(answer.shard());
      byShard.remove(answer.shard()).forEach(node -> context.send(Post.HOST.at(node), served));
    }
  }

  /**
   * Makes them guests of their shards, so that a forced recovery may go on from their replicas. The
   * move that this begins drops them again once the shard has a leader.
   */
  void recall(IntPredicate isUp, Context context) {
    for (Group shard : register.draft().shards()) {
      Chart chart = register.draft();
      List<Integer> nodes =
          byShard.getOrDefault(shard.id(), new TreeSet<>()).stream()
              .filter(node -> isUp.test(node) && !shard.hosts().contains(node))
              .toList();
      boolean isSplitting = shard.task().isEmpty() && chart.changing().contains(shard.id());
      if (!nodes.isEmpty() && !isSplitting) {
        context.mark("former replica recalled");
        register.put(shard.aimedAt(nodes).aimedAt(shard.destination()));
      }
    }
  }

  private List<Integer> hostsOf(int shard) {
    return register.committed().group(shard).map(Group::hosts).orElse(List.of());
  }
}
