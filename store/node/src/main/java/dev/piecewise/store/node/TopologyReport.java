package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A node's topology as operators see it, in reply to {@code PIECEWISE CHART}.
 *
 * @param config every node that has joined, with the address that it last gave
 * @param members the nodes that the topology has not removed, whatever any description says; none
 *     from release 0.1.0
 * @param directory the nodes of the directory's replicas
 */
public record TopologyReport(
    long epoch,
    ClusterConfig config,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> members,
    List<Integer> drained,
    List<Integer> directory,
    List<Shard> shards,
    List<Child> children,
    @JsonProperty("guests") List<Joiner> joiners) {
  /**
   * A node that a move is bringing into a shard or the directory, or once aimed at.
   *
   * @param learner whether it can have had no vote, so that no election waits for it
   */
  public record Joiner(
      int group, int node, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean learner) {
    public Joiner(int group, int node) {
      this(group, node, false);
    }
  }

  /** A shard that may have been handed its slots already, though its split has not ended. */
  public record Child(int id, int parent, int first, List<Integer> replicas) {}

  /**
   * One shard.
   *
   * @param replicas the preferred leader first; during a move, as they were before it
   * @param moving whether it is being moved or split
   * @param epoch that of the topology in which it last changed
   */
  public record Shard(
      int id,
      int first,
      int last,
      List<Integer> replicas,
      boolean moving,
      boolean pinned,
      long epoch) {}

  /** The cluster as it was founded, for want of a node to ask. */
  public static TopologyReport founding(ClusterConfig config) {
    return of(config.foundingTopology(), config);
  }

  static TopologyReport of(Topology topology, ClusterConfig config) {
    Set<Integer> changing = topology.changing();
    var shards = new ArrayList<Shard>();
    for (ReplicaGroup replicaGroup : topology.shards()) {
      SlotRange slots = replicaGroup.share().orElseThrow().slots();
      boolean moving = changing.contains(replicaGroup.id());
      shards.add(
          new Shard(
              replicaGroup.id(),
              slots.first(),
              slots.last(),
              replicaGroup.members(),
              moving,
              replicaGroup.pinned(),
              replicaGroup.epoch()));
    }
    var children = new ArrayList<Child>();
    var joiners = new ArrayList<Joiner>();
    for (ReplicaGroup replicaGroup : topology.groups()) {
      if (replicaGroup.task().orElse(null) instanceof ReplicaGroup.Moving moving) {
        topology.remaining(moving.joiners()).stream()
            .filter(node -> !moving.dead().equals(Optional.of(node)))
            .map(node -> new Joiner(replicaGroup.id(), node, !replicaGroup.mayHaveVoted(node)))
            .forEach(joiners::add);
      }
      if (replicaGroup.task().orElse(null) instanceof ReplicaGroup.Receiving(int parent, int at)) {
        children.add(new Child(replicaGroup.id(), parent, at, replicaGroup.members()));
      }
    }
    return new TopologyReport(
        topology.epoch(),
        config.updatedBy(topology),
        topology.remaining(topology.members().stream().map(ClusterMember::id).toList()),
        topology.members().stream()
            .filter(clusterMember -> clusterMember.role() == ClusterMember.Role.DRAINED)
            .map(ClusterMember::id)
            .toList(),
        topology.group(ReplicaGroup.DIRECTORY).orElseThrow().members(),
        shards,
        children,
        joiners);
  }

  public int shardOf(int slot) {
    return shards.stream()
        .filter(shard -> shard.first() <= slot && slot <= shard.last())
        .findFirst()
        .orElseThrow()
        .id();
  }
}
