package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.Resharding;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The nodes that keep a replica of a shard which has left them. It may be the last copy, so each
 * waits until one of the shard's present nodes has answered as its leader.
 */
final class SurplusReplicaHolders {
  private final TopologyStore topologyStore;
  private final TreeMap<Integer, TreeSet<Integer>> byShard = new TreeMap<>();

  SurplusReplicaHolders(TopologyStore topologyStore) {
    this.topologyStore = topologyStore;
  }

  void hear(DirectoryProtocol.Heartbeat heartbeat, Context context) {
    for (int shard : heartbeat.kept()) {
      byShard.computeIfAbsent(shard, _ -> new TreeSet<>()).add(heartbeat.node());
      var probe = new Resharding.QuerySize(context.self(Resharding.DIRECTOR));
      hostsOf(shard).forEach(node -> context.send(Resharding.at(node, shard), probe));
    }
  }

  void hear(Resharding.SizeReport answer, Context context) {
    if (byShard.containsKey(answer.shard()) && hostsOf(answer.shard()).contains(answer.leader())) {
      var shardServing = new DirectoryProtocol.ShardServing(answer.shard());
      byShard
          .remove(answer.shard())
          .forEach(node -> context.send(DirectoryProtocol.HOST.at(node), shardServing));
    }
  }

  /**
   * Makes them joiners of their shards, so that a forced recovery may go on from their replicas.
   * The move that this begins drops them again once the shard has a leader.
   */
  void recall(IntPredicate isUp, Context context) {
    for (ReplicaGroup shard : topologyStore.draft().shards()) {
      Topology topology = topologyStore.draft();
      List<Integer> nodes =
          byShard.getOrDefault(shard.id(), new TreeSet<>()).stream()
              .filter(node -> isUp.test(node) && !shard.hosts().contains(node))
              .toList();
      boolean isSplitting = shard.task().isEmpty() && topology.changing().contains(shard.id());
      if (!nodes.isEmpty() && !isSplitting) {
        context.mark("former replica recalled");
        topologyStore.put(shard.aimedAt(nodes).aimedAt(shard.destination()));
      }
    }
  }

  private List<Integer> hostsOf(int shard) {
    return topologyStore.committed().group(shard).map(ReplicaGroup::hosts).orElse(List.of());
  }
}
