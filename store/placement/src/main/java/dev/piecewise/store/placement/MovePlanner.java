package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Begins the moves that nobody asks for: replicas off dead nodes first, then leads off slow ones,
 * replicas off drained nodes and over zones, and then towards an even spread. Each is an ordinary
 * change of members, so a wrong guess about a node wastes a copy and endangers nothing.
 */
final class MovePlanner {
  /** A node that is being filled still has to serve. */
  private static final int MOST_ARRIVING = 2;

  private final TopologyStore topologyStore;
  private final NodeLiveness nodeLiveness;
  private final SlowNodes slowNodes;
  private final ShardWeights shardWeights;
  private final TaskMonitor tasks;
  private final PlacementSettings settings;

  /** The ticks for which the balancer must still keep out of an operator's way. */
  private int calm;

  MovePlanner(
      TopologyStore topologyStore,
      NodeLiveness nodeLiveness,
      SlowNodes slowNodes,
      ShardWeights shardWeights,
      TaskMonitor tasks,
      PlacementSettings settings) {
    this.topologyStore = topologyStore;
    this.nodeLiveness = nodeLiveness;
    this.slowNodes = slowNodes;
    this.shardWeights = shardWeights;
    this.tasks = tasks;
    this.settings = settings;
    keepCalm();
    // Otherwise each election would keep a node that has just joined waiting for its share.
    topologyStore.granted().forEach(this::heed);
  }

  void tick() {
    calm = Math.max(0, calm - 1);
  }

  void heed(TopologyChange topologyChange) {
    switch (topologyChange) {
      case TopologyChange.Split _, TopologyChange.SplitAgain _, TopologyChange.Move _ -> keepCalm();
      case TopologyChange.Join _, TopologyChange.Undrain _, TopologyChange.Unpin _ -> calm = 0;
      case TopologyChange.SetWitness _ -> {}
      case TopologyChange.OfUsers _, TopologyChange.Fenced _ -> {}
      case TopologyChange.Drain _, TopologyChange.Remove _, TopologyChange.DeclareLost _ -> {}
    }
  }

  private void keepCalm() {
    calm = settings.patience().calm().orElse(0);
  }

  void plan(Context context) {
    while (tasks.active().size() < settings.mostPlannedTasks(topologyStore.draft())) {
      Optional<ReplicaGroup> next = next(topologyStore.draft(), context);
      if (next.isEmpty()) {
        return;
      }
      topologyStore.putTask(next.get());
    }
  }

  private Optional<ReplicaGroup> next(Topology topology, Context context) {
    var all =
        new NodeLoads(
                topology,
                node -> !nodeLiveness.isDown(node),
                settings.replicas(),
                shardWeights.hot())
            .withRoomOn(nodeLiveness::isUp);
    NodeLoads nodeLoads = all.only(node -> !tasks.isShunned(node) && !slowNodes.isSlow(node));
    List<Integer> arriving = arriving();
    // A repair does not wait for the emptiest node. It takes a shunned or slow one as a last
    // resort.
    NodeLoads withRoom =
        nodeLoads.withRoomOn(node -> Collections.frequency(arriving, node) < MOST_ARRIVING);
    Set<Integer> changing = topology.changing();
    List<ReplicaGroup> idle =
        topology.groups().stream()
            .filter(
                replicaGroup ->
                    !changing.contains(replicaGroup.id())
                        && nodeLiveness.mayAgree(replicaGroup.members()))
            .toList();
    List<ReplicaGroup> waiting =
        tasks.waitingParents().stream()
            .map(id -> topology.group(id).orElseThrow())
            .filter(parent -> nodeLiveness.mayAgree(parent.members()))
            .toList();
    List<ReplicaGroup> repairable = Stream.concat(idle.stream(), waiting.stream()).toList();
    IntPredicate alive = node -> !nodeLiveness.isDead(node);
    IntPredicate welcome =
        node -> topology.member(node).orElseThrow().role() == ClusterMember.Role.HOLDER;
    return dropRemoved(idle, topology)
        .map(marked("removed member dropped", context))
        .or(() -> mend(repairable, withRoom, alive).map(marked("repair begun", context)))
        .or(
            () ->
                mend(withoutASpare(repairable, nodeLoads), all, alive)
                    .map(marked("repair begun", context)))
        .or(() -> relieve(idle, all).map(marked("lead taken from a slow node", context)))
        .or(() -> mend(idle, nodeLoads, welcome).map(marked("drain move begun", context)))
        .or(() -> spread(idle, withRoom).map(marked("move between zones begun", context)))
        .or(() -> balance(idle, nodeLoads).map(marked("balancing move begun", context)));
  }

  private static List<ReplicaGroup> withoutASpare(List<ReplicaGroup> groups, NodeLoads nodeLoads) {
    return groups.stream()
        .filter(replicaGroup -> replicaGroup.members().containsAll(nodeLoads.free()))
        .toList();
  }

  private static UnaryOperator<ReplicaGroup> marked(String name, Context context) {
    return replicaGroup -> {
      context.mark(name);
      return replicaGroup;
    };
  }

  /**
   * A log that still names a removed node would wait for it after a restart. Dropping it needs no
   * spare and no copy, so it comes before the repair.
   */
  private static Optional<ReplicaGroup> dropRemoved(List<ReplicaGroup> idle, Topology topology) {
    return idle.stream()
        .filter(replicaGroup -> replicaGroup.members().stream().anyMatch(topology::isRemoved))
        .map(replicaGroup -> replicaGroup.aimedAt(topology.remaining(replicaGroup.members())))
        .findFirst();
  }

  /** Also fills up a group that has too few members. */
  private Optional<ReplicaGroup> mend(
      List<ReplicaGroup> idle, NodeLoads nodeLoads, IntPredicate mayStay) {
    return idle.stream()
        .flatMap(
            replicaGroup ->
                nodeLoads
                    .mend(replicaGroup.members(), mayStay)
                    .filter(
                        to ->
                            !to.equals(replicaGroup.members())
                                && to.stream().noneMatch(nodeLiveness::isDead))
                    .map(replicaGroup::aimedAt)
                    .stream())
        .filter(this::fits)
        .findFirst();
  }

  /** The directory's own lead goes last, since its next leader has to find the slow nodes anew. */
  private Optional<ReplicaGroup> relieve(List<ReplicaGroup> idle, NodeLoads nodeLoads) {
    for (ReplicaGroup group : idle.reversed()) {
      List<Integer> up = group.members().stream().filter(nodeLiveness::isUp).toList();
      if (up.isEmpty()
          || !slowNodes.isSlow(up.getFirst())
          || (group.id() == ReplicaGroup.DIRECTORY && isHandingLeadsOver())) {
        continue;
      }
      Optional<Integer> heir =
          up.stream()
              .filter(node -> !slowNodes.isSlow(node))
              .min(Comparator.comparing(nodeLoads::leadersOn));
      if (heir.isPresent()) {
        return Optional.of(Balancer.handOver(group, heir.get()));
      }
    }
    return Optional.empty();
  }

  private boolean isHandingLeadsOver() {
    return tasks.active().stream()
        .anyMatch(it -> it.share().isPresent() && it.newcomers().isEmpty());
  }

  /** While nodes are being given their zones, one that has none yet may be in any. */
  private Optional<ReplicaGroup> spread(List<ReplicaGroup> idle, NodeLoads nodeLoads) {
    NodeLoads zoned = nodeLoads.only(node -> nodeLoads.zoneOf(node).isPresent());
    return idle.stream()
        .filter(group -> !group.pinned() && group.members().stream().allMatch(nodeLiveness::isUp))
        .flatMap(group -> Balancer.zones(group, zoned).stream())
        .findFirst();
  }

  private Optional<ReplicaGroup> balance(List<ReplicaGroup> idle, NodeLoads nodeLoads) {
    if (calm > 0 || settings.patience().calm().isEmpty()) {
      return Optional.empty();
    }
    var free = new TreeSet<>(nodeLoads.free().stream().filter(nodeLiveness::isUp).toList());
    List<ReplicaGroup> movable =
        idle.stream()
            .filter(replicaGroup -> replicaGroup.share().isPresent() && !replicaGroup.pinned())
            .filter(replicaGroup -> free.containsAll(replicaGroup.members()))
            .toList();
    Optional<ReplicaGroup> move = Balancer.replicas(movable, nodeLoads);
    return move.isPresent() ? move.filter(this::fits) : balanceLeaders(movable, nodeLoads);
  }

  /** Of two hot shards on a node the cooler one leaves, and then ordinary shards make room. */
  private Optional<ReplicaGroup> balanceLeaders(List<ReplicaGroup> movable, NodeLoads nodeLoads) {
    Map<Integer, Integer> hot = shardWeights.hot();
    return movable.stream()
        .filter(shard -> hot.containsKey(shard.id()))
        .sorted(Comparator.comparing(shard -> hot.get(shard.id())))
        .flatMap(shard -> Balancer.hotLeader(shard, hot.get(shard.id()), nodeLoads).stream())
        .findFirst()
        .or(
            () ->
                Balancer.leaders(
                    movable.stream().filter(shard -> !hot.containsKey(shard.id())).toList(),
                    nodeLoads));
  }

  private boolean fits(ReplicaGroup move) {
    List<Integer> arriving = arriving();
    return move.newcomers().stream()
        .allMatch(node -> Collections.frequency(arriving, node) < MOST_ARRIVING);
  }

  /** Each node, once for each replica that it is being sent. */
  private List<Integer> arriving() {
    return tasks.active().stream()
        .filter(replicaGroup -> replicaGroup.id() != ReplicaGroup.DIRECTORY)
        .flatMap(replicaGroup -> replicaGroup.newcomers().stream())
        .toList();
  }
}
