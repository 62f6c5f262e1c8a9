package dev.piecewise.store.contracts.placement;

import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.log.Departure;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;

/**
 * One replica of a group, as its node's host sees it. The host creates a supervisor under the
 * group's name, and the supervisor creates the replica's log, its table and the table's client,
 * which find whatever their disks hold.
 */
public final class ReplicaLifecycle {
  public static final Interface<Notice> TENANT = Interface.of("tenant", Notice.class);
  public static final Interface<ToNodeAgent> LANDLORD = Interface.of("landlord", ToNodeAgent.class);

  private ReplicaLifecycle() {}

  /** To a supervisor. */
  public sealed interface Notice {}

  /** The group is new, and these are its founders. A replica that knows better ignores this. */
  public record Bootstrap(List<Integer> members) implements Notice {
    public Bootstrap {
      members = List.copyOf(members);
    }
  }

  /**
   * A topology that is no older than the node's start lists this replica. Sent again whenever its
   * contents change.
   *
   * @param membersEpoch see {@link ReplicaGroup#membersEpoch}
   * @param hosts the nodes that the group may count on
   * @param departures those of them that a move under way has left out
   */
  public record ListedInTopology(long membersEpoch, List<Integer> hosts, List<Departure> departures)
      implements Notice {
    public ListedInTopology {
      hosts = List.copyOf(hosts);
      departures = List.copyOf(departures);
    }

    public ListedInTopology(long membersEpoch, List<Integer> hosts) {
      this(membersEpoch, hosts, List.of());
    }
  }

  /** The node's disk has gone back. See {@code Log.DiskRolledBack}. It comes before a listing. */
  public record DiskRolledBack() implements Notice {}

  /** See {@code Log.DiskInDoubt}. A doubt comes before a listing. */
  public record DiskInDoubt(boolean isInDoubt) implements Notice {}

  /** See {@code Log.TrustSince}. */
  public record TrustSince(long start) implements Notice {}

  /** See {@code Log.DiskVouched}. */
  public record DiskVouched(List<Integer> absent) implements Notice {
    public DiskVouched {
      absent = List.copyOf(absent);
    }
  }

  /** The first stage of a move. See {@code Log.CatchUp}. */
  public record CatchUp(List<Integer> members, long epoch) implements Notice {
    public CatchUp {
      members = List.copyOf(members);
    }
  }

  /** Where the shards are now. */
  public record ShardMapUpdate(ShardMap map) implements Notice {}

  /**
   * The group does not need this replica. Nothing more is sent until it has {@link Left}.
   *
   * @param abandoned it is of a history that the cluster has given up
   */
  public record Leave(boolean abandoned) implements Notice {}

  /** From a supervisor. */
  public sealed interface ToNodeAgent {}

  /** The group's leader has found that this replica is of an abandoned history. */
  public record HistoryDiverged(int group) implements ToNodeAgent {}

  /** The replica waits for the shards that it depends on to corroborate these. */
  public record DependenciesUnverified(int group, List<LogDependency> dependencies)
      implements ToNodeAgent {
    public DependenciesUnverified {
      dependencies = List.copyOf(dependencies);
    }
  }

  /** The replica waits to hear whether another shard depends on more than its log has. */
  public record RollbackCheckNeeded(LogExtent reach) implements ToNodeAgent {}

  /** The replica leads, and has yet to hear the same of the shards that have these slots. */
  public record DeferredCheckNeeded(LogExtent reach, List<SlotRange> unchecked)
      implements ToNodeAgent {
    public DeferredCheckNeeded {
      unchecked = List.copyOf(unchecked);
    }
  }

  /** Answers {@link DiskRolledBack}: no restart makes the replica forget that. */
  public record RollbackStored(int group) implements ToNodeAgent {}

  /** The replica is durably erased and its machines have stopped, so they may be made anew. */
  public record Left(int group) implements ToNodeAgent {}
}
