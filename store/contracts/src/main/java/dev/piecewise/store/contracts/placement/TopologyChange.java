package dev.piecewise.store.contracts.placement;

import java.util.List;
import java.util.Optional;

/** What an operator may ask of placement. */
public sealed interface TopologyChange {
  /** A change to one shard. Each shard undergoes one at a time. */
  sealed interface OfShard extends TopologyChange {
    int shard();
  }

  /**
   * Gives a shard's slots from {@code at} upwards to a new shard: by default, the upper half. If
   * the shard was split at that slot before, this only names the shard that came of it.
   */
  record Split(int shard, Optional<Integer> at) implements OfShard {}

  /**
   * Makes a split again that the topology has lost. The new shard gets the id that {@code child}
   * had, if that is free, since the tables of that id may have survived.
   */
  record SplitAgain(int shard, int at, int child) implements OfShard {}

  /**
   * Puts the replicas of a shard, or of {@link ReplicaGroup#DIRECTORY}, on these nodes, and pins
   * them: only a repair or a drain moves them unasked. If they do move, the first node is to lead.
   */
  record Move(int shard, List<Integer> to) implements OfShard {
    public Move {
      to = List.copyOf(to);
    }
  }

  /**
   * Makes one of a group's members its preferred leader, and pins the group. No replica is copied.
   */
  record Lead(int shard, int node) implements OfShard {}

  /** Lets the balancer move a pinned shard again. */
  record Unpin(int shard) implements OfShard {}

  /** Moves every replica off a node, and keeps them off. The node still serves clients. */
  record Drain(int node) implements TopologyChange {}

  /** Lets a drained node hold replicas again. A drain that is under way is rolled back. */
  record Undrain(int node) implements TopologyChange {}

  /**
   * Takes a node out of the cluster for good, whether it runs or not. It must be drained and hold
   * no replica, or be one that only coordinates.
   */
  record Remove(int node) implements TopologyChange {}

  /**
   * Removes nodes that are lost for good, whatever they hold, once the directory no longer hears
   * from any of them. A shard that has no other node is given new ones, where it stays without a
   * leader until an operator forces one. Even with no nodes it raises the epoch above any that the
   * cluster may have used and lost.
   *
   * @param regardless the directory's own log has been restarted without them, so it is too late to
   *     take them back even if they speak. With no nodes, it says that the log was restarted
   *     without members which are to stay, and has it take them in again
   */
  record DeclareLost(List<Integer> nodes, boolean regardless) implements TopologyChange {
    public DeclareLost {
      nodes = List.copyOf(nodes);
    }
  }

  /** Changes nothing. The receipts of releases 0.1.0 and 0.2.0, which named a folder, hold it. */
  record SetWitness(String location, boolean forgetsFormer) implements TopologyChange {}

  /** A change of the {@link UserList}. */
  sealed interface OfUsers extends TopologyChange {
    /** Of the users or guards that it is about. */
    List<String> names();
  }

  /** Applies {@linkplain User#with rules} to a user, who is made if need be. */
  record SetUser(String name, List<String> rules) implements OfUsers {
    public SetUser {
      rules = List.copyOf(rules);
    }

    @Override
    public List<String> names() {
      return List.of(name);
    }
  }

  record DeleteUsers(List<String> names) implements OfUsers {
    public DeleteUsers {
      names = List.copyOf(names);
    }
  }

  /** Lets only a TXN write the keys that match a pattern, or ends that. */
  record SetGuard(String pattern, boolean guarded) implements OfUsers {
    /** No user's name has a space. */
    @Override
    public List<String> names() {
      return List.of("guard " + pattern);
    }
  }

  /**
   * A change that is refused if another request has named one of its users since the fence. So a
   * late one undoes nothing that its sender has done after giving up on it.
   *
   * @param fence what the directory gave with the users by which the change was judged
   */
  record Fenced(long fence, OfUsers change) implements TopologyChange {}

  /**
   * Gives a new node its id. A node that is known by its peer address keeps the one it has, unless
   * it has been removed.
   */
  record Join(ClusterMember.Addresses addresses, boolean holdsShards) implements TopologyChange {}
}
