package dev.piecewise.store.server.node;

import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.shard.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A node's chart as operators see it, in reply to {@code PIECEWISE CHART}.
 *
 * @param config every node that has joined, with the address that it last gave
 * @param directory the nodes of the directory's replicas
 */
public record Atlas(
    long epoch,
    ClusterConfig config,
    List<Integer> drained,
    List<Integer> directory,
    List<Shard> shards,
    List<Child> children,
    List<Guest> guests) {
  /** A node that a move is bringing into a shard or the directory, or once aimed at. */
  public record Guest(int group, int node) {}

  /** A shard that may have been handed its slots already, though its split has not ended. */
  public record Child(int id, int parent, int first, List<Integer> replicas) {}

  /**
   * One shard.
   *
   * @param replicas the preferred leader first; during a move, as they were before it
   * @param moving whether it is being moved or split
   * @param epoch that of the chart in which it last changed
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
  public static Atlas founding(ClusterConfig config) {
    return of(config.foundingChart(), config);
  }

  static Atlas of(Chart chart, ClusterConfig config) {
    Set<Integer> changing = chart.changing();
    var shards = new ArrayList<Shard>();
    for (Group group : chart.shards()) {
      Span slots = group.share().orElseThrow().slots();
      boolean moving = changing.contains(group.id());
      shards.add(
          new Shard(
              group.id(),
              slots.first(),
              slots.last(),
              group.members(),
              moving,
              group.pinned(),
              group.epoch()));
    }
    var children = new ArrayList<Child>();
    var guests = new ArrayList<Guest>();
    for (Group group : chart.groups()) {
      if (group.task().orElse(null) instanceof Group.Moving moving) {
        chart.remaining(moving.guests()).forEach(node -> guests.add(new Guest(group.id(), node)));
      }
      if (group.task().orElse(null) instanceof Group.Receiving(int parent, int at)) {
        children.add(new Child(group.id(), parent, at, group.members()));
      }
    }
    return new Atlas(
        chart.epoch(),
        config.updatedBy(chart),
        chart.members().stream()
            .filter(member -> member.role() == Member.Role.DRAINED)
            .map(Member::id)
            .toList(),
        chart.group(Group.DIRECTORY).orElseThrow().members(),
        shards,
        children,
        guests);
  }

  public int shardOf(int slot) {
    return shards.stream()
        .filter(shard -> shard.first() <= slot && slot <= shard.last())
        .findFirst()
        .orElseThrow()
        .id();
  }
}
