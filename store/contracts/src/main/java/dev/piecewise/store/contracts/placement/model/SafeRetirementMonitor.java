package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * No replica is told to leave while its shard may count on it, and a shard is never told to count
 * on a node that has no replica or is erasing one.
 *
 * <p>A shard may count on the members of the latest move that it has finished, and on those of
 * every later move that it has been sent. A child is needed from the order to split until its
 * parent says that the split is off.
 */
public final class SafeRetirementMonitor implements Monitor {
  /** For each shard, by epoch, the members that it may count on. */
  private final TreeMap<Integer, TreeMap<Long, List<Integer>>> claims = new TreeMap<>();

  /** For each shard, the epoch below which it ignores orders. */
  private final TreeMap<Integer, Long> finished = new TreeMap<>();

  /** For each shard, the nodes that have had a replica, and have not told it to leave since. */
  private final TreeMap<Integer, TreeSet<Integer>> tenants = new TreeMap<>();

  private final TreeMap<Long, Integer> childBySplit = new TreeMap<>();

  /** A split may be called off before it is first ordered. */
  private final TreeSet<Long> splitsOff = new TreeSet<>();

  public SafeRetirementMonitor(Topology founding) {
    for (ReplicaGroup shard : founding.shards()) {
      claim(shard.id(), shard.epoch(), shard.members());
      tenantsOf(shard.id()).addAll(shard.members());
    }
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Created(Ref<?> machine) when machine.face().equals(ReplicaLifecycle.TENANT) ->
          tenantsOf(ReplicaGroup.idOf(machine.name())).add(machine.node());
      case Event.Sent(Ref<?> to, ReplicaLifecycle.Leave _, _) ->
          leave(ReplicaGroup.idOf(to.name()), to.node());
      case Event.Sent(Ref<?> to, Resharding.Move move, _) ->
          order(ReplicaGroup.idOf(to.name()), move.epoch(), move.members());
      case Event.Sent(_, Resharding.Split split, _) when !splitsOff.contains(split.epoch()) -> {
        childBySplit.put(split.epoch(), split.child().shard());
        order(split.child().shard(), split.epoch(), split.child().nodes());
      }
      case Event.Sent(_, Resharding.Moved(int shard, long epoch), _) -> finish(shard, epoch);
      case Event.Sent(_, Resharding.SplitCancelled(_, long epoch), _) -> {
        splitsOff.add(epoch);
        if (childBySplit.containsKey(epoch)) {
          finish(childBySplit.get(epoch), Long.MAX_VALUE);
        }
      }
      default -> {}
    }
  }

  private void order(int shard, long epoch, List<Integer> members) {
    if (epoch >= finished.getOrDefault(shard, ShardMap.FOUNDING)) {
      Require.that(tenantsOf(shard).containsAll(members), "an order names only running replicas");
      claim(shard, epoch, members);
    }
  }

  private void claim(int shard, long epoch, List<Integer> members) {
    List<Integer> before = claimsOf(shard).put(epoch, members);
    Require.that(before == null || before.equals(members), "an epoch names one change");
  }

  private void finish(int shard, long epoch) {
    claimsOf(shard).headMap(finished.merge(shard, epoch, Math::max)).clear();
  }

  private void leave(int shard, int node) {
    Require.that(
        claimsOf(shard).values().stream().noneMatch(members -> members.contains(node)),
        "a replica that its shard may count on is not erased");
    tenantsOf(shard).remove(node);
  }

  private SortedMap<Long, List<Integer>> claimsOf(int shard) {
    return claims.computeIfAbsent(shard, _ -> new TreeMap<>());
  }

  private Set<Integer> tenantsOf(int shard) {
    return tenants.computeIfAbsent(shard, _ -> new TreeSet<>());
  }
}
