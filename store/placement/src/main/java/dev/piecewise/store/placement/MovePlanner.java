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
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Begins the moves that nobody asks for: replicas off dead nodes first, then off drained and full
 * nodes and over zones, and then towards an even spread. No replica goes to a disk that it would
 * fill. Each is an ordinary change of members, so a wrong guess about a node wastes a copy and
 * endangers nothing.
 */
final class MovePlanner {
  /** A node that is being filled still has to serve. */
  private static final int MOST_ARRIVING = 2;

  private final TopologyStore topologyStore;
  private final NodeLiveness nodeLiveness;
  private final DiskSpaces diskSpaces;
  private final ShardWeights shardWeights;
  private final TaskMonitor tasks;
  private final PlacementSettings settings;

  /** The ticks for which the balancer must still keep out of an operator's way. */
  private int calm;

  /** The epochs of the moves that are copying a replica in place of a dead node's. */
  private final TreeSet<Long> repairs = new TreeSet<>();

  MovePlanner(
      TopologyStore topologyStore,
      NodeLiveness nodeLiveness,
      DiskSpaces diskSpaces,
      ShardWeights shardWeights,
      TaskMonitor tasks,
      PlacementSettings settings) {
    this.topologyStore = topologyStore;
    this.nodeLiveness = nodeLiveness;
    this.diskSpaces = diskSpaces;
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
      case TopologyChange.Split _,
          TopologyChange.SplitAgain _,
          TopologyChange.Move _,
          TopologyChange.Lead _ ->
          keepCalm();
      case TopologyChange.Join _, TopologyChange.Undrain _, TopologyChange.Unpin _ -> calm = 0;
      case TopologyChange.SetWitness _ -> {}
      case TopologyChange.OfUsers _, TopologyChange.Fenced _ -> {}
      case TopologyChange.Drain _, TopologyChange.Remove _, TopologyChange.DeclareLost _ -> {}
    }
  }

  private void keepCalm() {
    calm = settings.patience().calm().orElse(0);
  }

  /**
   * The log has been given no order while a repair only copies, so nothing needs to be undone. A
   * new leader knows of no repair whose node is back already, and lets that one end.
   */
  void callOffNeedlessRepairs(Context context) {
    List<ReplicaGroup> copying =
        topologyStore.draft().groups().stream().filter(ReplicaGroup::isCopying).toList();
    repairs.retainAll(copying.stream().map(ReplicaGroup::epoch).toList());
    for (ReplicaGroup move : copying) {
      boolean isAsked =
          topologyStore.open().stream().anyMatch(it -> it.group().equals(Optional.of(move.id())));
      if (isAsked || !move.ordered().equals(move.members())) {
        continue;
      }
      if (move.members().stream()
          .anyMatch(node -> nodeLiveness.isDead(node) && !move.destination().contains(node))) {
        repairs.add(move.epoch());
      } else if (repairs.contains(move.epoch())
          && move.members().stream().allMatch(this::mayKeep)) {
        context.mark("repair called off");
        topologyStore.putTask(move.aimedAt(move.members()));
      }
    }
  }

  private boolean mayKeep(int node) {
    return nodeLiveness.isUp(node)
        && topologyStore.draft().member(node).orElseThrow().role() == ClusterMember.Role.HOLDER;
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
    NodeLoads all = loadsOf(topology).fitting(diskSpaces.after(topology)::fits);
    NodeLoads nodeLoads = all.only(node -> !tasks.isShunned(node) && !nodeLiveness.isSlow(node));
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
        .or(() -> mend(idle, nodeLoads, welcome).map(marked("drain move begun", context)))
        .or(() -> unburden(idle, withRoom).map(marked("move off a full disk begun", context)))
        .or(() -> spread(idle, withRoom).map(marked("move between zones begun", context)))
        .or(() -> leadInZone(idle, nodeLoads).map(marked("lead moved to its zone", context)))
        .or(() -> balance(idle, nodeLoads).map(marked("balancing move begun", context)));
  }

  private NodeLoads loadsOf(Topology topology) {
    return new NodeLoads(
            topology, node -> !nodeLiveness.isDown(node), settings.replicas(), shardWeights.hot())
        .withRoomOn(nodeLiveness::isUp);
  }

  /** The shards that would get a spare for a dead or drained member, if one had the bytes. */
  List<Integer> awaitingRoom() {
    Topology topology = topologyStore.draft();
    IntPredicate mayStay =
        node ->
            !nodeLiveness.isDead(node)
                && topology.member(node).orElseThrow().role() == ClusterMember.Role.HOLDER;
    List<ReplicaGroup> wanting =
        topology.shards().stream()
            .filter(shard -> shard.task().isEmpty() && diskSpaces.knows(shard.members()))
            .filter(shard -> !shard.members().stream().allMatch(mayStay::test))
            .toList();
    if (wanting.isEmpty()) {
      return List.of();
    }
    NodeLoads any = loadsOf(topology);
    NodeLoads fitting = any.fitting(diskSpaces.after(topology)::fits);
    return wanting.stream()
        .filter(shard -> any.mend(shard.members(), mayStay).isPresent())
        .filter(shard -> fitting.forReplicaOf(shard).mend(shard.members(), mayStay).isEmpty())
        .map(ReplicaGroup::id)
        .toList();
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
                    .forReplicaOf(replicaGroup)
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

  /** Takes a full node's largest replica that fits elsewhere, and only one at a time. */
  private Optional<ReplicaGroup> unburden(List<ReplicaGroup> idle, NodeLoads nodeLoads) {
    if (settings.patience().calm().isEmpty()) {
      return Optional.empty();
    }
    for (int node : nodeLoads.free()) {
      if (!diskSpaces.isFull(node) || isLeaving(node)) {
        continue;
      }
      Optional<ReplicaGroup> move =
          idle.stream()
              .filter(group -> group.share().isPresent() && !group.pinned())
              .filter(group -> group.members().contains(node))
              .filter(group -> group.members().stream().allMatch(nodeLiveness::isUp))
              .sorted(Comparator.comparing(group -> -diskSpaces.bytesOn(node, group.id())))
              .flatMap(group -> Balancer.off(node, group, nodeLoads).stream())
              .findFirst();
      if (move.isPresent()) {
        return move;
      }
    }
    return Optional.empty();
  }

  private boolean isLeaving(int node) {
    return tasks.active().stream()
        .anyMatch(it -> it.members().contains(node) && !it.destination().contains(node));
  }

  /** While nodes are being given their zones, one that has none yet may be in any. */
  private Optional<ReplicaGroup> spread(List<ReplicaGroup> idle, NodeLoads nodeLoads) {
    NodeLoads zoned = nodeLoads.only(node -> nodeLoads.zoneOf(node).isPresent());
    return idle.stream()
        .filter(group -> !group.pinned() && group.members().stream().allMatch(nodeLiveness::isUp))
        .flatMap(group -> Balancer.zones(group, zoned).stream())
        .findFirst();
  }

  private Optional<ReplicaGroup> leadInZone(List<ReplicaGroup> idle, NodeLoads nodeLoads) {
    if (settings.leadZone().isEmpty()) {
      return Optional.empty();
    }
    return idle.stream()
        .filter(group -> !group.pinned() && group.members().stream().allMatch(nodeLiveness::isUp))
        .filter(group -> !group.members().isEmpty())
        .filter(group -> !mayLead(group.members().getFirst(), group, nodeLoads))
        .flatMap(
            group ->
                group.members().stream()
                    .filter(node -> mayLead(node, group, nodeLoads))
                    .min(Comparator.comparing(nodeLoads::leadersOn))
                    .map(heir -> Balancer.handOver(group, heir))
                    .stream())
        .findFirst();
  }

  /** Any member may, if the group has none in the zone for leads. */
  private boolean mayLead(int node, ReplicaGroup group, NodeLoads nodeLoads) {
    Optional<String> zone = settings.leadZone();
    return zone.isEmpty()
        || nodeLoads.zoneOf(node).equals(zone)
        || group.members().stream().map(nodeLoads::zoneOf).noneMatch(zone::equals);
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
    BiPredicate<Integer, ReplicaGroup> mayLead = (node, shard) -> mayLead(node, shard, nodeLoads);
    return movable.stream()
        .filter(shard -> hot.containsKey(shard.id()))
        .sorted(Comparator.comparing(shard -> hot.get(shard.id())))
        .flatMap(
            shard -> Balancer.hotLeader(shard, hot.get(shard.id()), nodeLoads, mayLead).stream())
        .findFirst()
        .or(
            () ->
                Balancer.leaders(
                    movable.stream().filter(shard -> !hot.containsKey(shard.id())).toList(),
                    nodeLoads,
                    mayLead));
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
