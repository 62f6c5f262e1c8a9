package dev.piecewise.store.placement;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.UserList;
import java.util.List;
import java.util.Optional;

/** What hosts and the directory say to each other. */
public final class DirectoryProtocol {
  public static final Interface<ToNodeAgent> HOST = Interface.of("host", ToNodeAgent.class);
  public static final Interface<ToDirectory> DIRECTORY =
      Interface.of("directory", ToDirectory.class);

  /** In {@link TopologyUpdate}: it comes from another host. */
  static final int HEARSAY = -1;

  private DirectoryProtocol() {}

  public static Ref<ToDirectory> directoryAt(int node) {
    return DIRECTORY.at(node, ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY));
  }

  /** Only the directory's leader heeds these. */
  public sealed interface ToDirectory {}

  /**
   * A host's heartbeat, answered by {@link TopologyUpdate}.
   *
   * @param known the epoch of its topology
   * @param ready it durably knows this epoch, and runs every replica that it was given up to there
   * @param unsure its incarnation, until it has had news that was proven fresh
   * @param kept the shards of which it keeps a surplus replica until it hears {@link ShardServing}
   * @param space the latest that its node has measured
   * @param hasMoved whether its topology still has the founding's entry for it, at other addresses.
   *     The directory cannot tell, since it takes those entries from its own node's description
   */
  public record Heartbeat(
      int node,
      ClusterMember.Addresses addresses,
      long known,
      long ready,
      Optional<Long> unsure,
      List<Integer> kept,
      Optional<DiskSpace> space,
      boolean hasMoved)
      implements ToDirectory {
    public Heartbeat {
      kept = List.copyOf(kept);
    }
  }

  /**
   * Comes before a {@link Heartbeat}, from a host with tables of groups that its topology lacks.
   * The topology may have gone back to before a split, and its child's id must not be used again.
   */
  public record StrayTables(List<Integer> groups) implements ToDirectory {
    public StrayTables {
      groups = List.copyOf(groups);
    }
  }

  /**
   * How a node has fared over about one tick. Its host passes this on.
   *
   * @param isSlow see {@link HealthMonitor}
   * @param shards those that it has led
   */
  public record LoadReport(int node, boolean isSlow, List<ShardLoad> shards)
      implements ToNodeAgent, ToDirectory {
    public LoadReport {
      shards = List.copyOf(shards);
    }
  }

  public record ShardLoad(int shard, long requests) {}

  /**
   * The room on a node's disk. Its host passes this on with each {@link Heartbeat}.
   *
   * @param spareBytes what is free beyond its reserve and its merges. Below 0 it is full
   * @param marginBytes how many of those a new replica must leave
   */
  public record DiskSpace(long spareBytes, long marginBytes, List<TableSize> tables)
      implements ToNodeAgent {
    public DiskSpace {
      tables = List.copyOf(tables);
    }
  }

  public record TableSize(int group, long bytes) {}

  public record ForwardedRequest(Placement.Ask ask) implements ToDirectory {}

  /**
   * The whole topology of a host that has had older {@link TopologyUpdate}, or news of another
   * timeline.
   */
  public record FullTopology(int node, long incarnation, Topology topology, TopologyTimelines eras)
      implements ToDirectory {}

  /** From its own supervisor: the origins of the directory's log, which this replica now leads. */
  public record RecoveredFromDisks(List<RecoveryPoint> origins) implements ToDirectory {
    public RecoveredFromDisks {
      origins = List.copyOf(origins);
    }
  }

  /** From the {@link UserReplica} of a node, which gets a {@link UserProtocol.ReadReply}. */
  public record ReadUsers(int node, UserProtocol.Read read) implements ToDirectory {}

  /** From its own node: users that were once logged. A recovery may have cut them off the log. */
  public record RecallUsers(UserList users) implements ToDirectory {}

  public sealed interface ToNodeAgent {}

  /**
   * What a committed topology has beyond some epoch.
   *
   * @param fingerprint that of the whole topology, which a receiver must arrive at
   * @param leader the directory's leader, or {@link #HEARSAY}
   * @param freshFor no later topology had been shown to anyone when this incarnation started
   */
  public record TopologyUpdate(
      long fingerprint,
      Topology changes,
      int leader,
      Optional<Long> freshFor,
      TopologyTimelines eras)
      implements ToNodeAgent {
    boolean isWhole() {
      return changes.fingerprint() == fingerprint;
    }
  }

  /** From a host that gets no answer from the directory. */
  public record TopologyQuery(int node, long known) implements ToNodeAgent {}

  /** Answers a {@link TopologyQuery} with all that the node knows beyond it. */
  public record TopologyReply(int node, TopologyUpdate news) implements ToNodeAgent {}

  /** From a host, for the replica of the shard that is depended on. See {@code Log.Corroborate}. */
  public record VerifyDependency(LogDependency origin, int node) implements ToNodeAgent {}

  /** The answer of that shard's member on a node. */
  public record HeldPosition(LogDependency place, int node) implements ToNodeAgent {}

  /**
   * From a host, for the replicas of shards on the receiver. See {@code Log.RollbackCheck}.
   *
   * @param among the shards that are asked; empty for all
   */
  public record RollbackCheck(List<LogExtent> ends, int node, long round, List<Integer> among)
      implements ToNodeAgent {
    public RollbackCheck {
      ends = List.copyOf(ends);
      among = List.copyOf(among);
    }

    boolean asks(int group) {
      return among.isEmpty() ? group != ReplicaGroup.DIRECTORY : among.contains(group);
    }
  }

  /**
   * Has the receiver put a canvass to a node that may be cut off from its asker, and pass the
   * answers back.
   */
  public record IndirectRollbackCheck(RollbackCheck canvass, int silent) implements ToNodeAgent {}

  /** The answer of one shard's replica on a node. */
  public record RollbackCheckReply(
      List<Integer> against,
      boolean trusted,
      long term,
      boolean leading,
      int shard,
      int node,
      long round)
      implements ToNodeAgent {
    public RollbackCheckReply {
      against = List.copyOf(against);
    }
  }

  /**
   * From an operator, when the witnesses cannot vouch for them: this node's disk and topology are
   * the latest. It holds only for the start and the topology that were looked at.
   *
   * @param absent the nodes that do not answer, for which no group is to wait
   */
  public record Resume(long start, long epoch, List<Integer> absent) implements ToNodeAgent {
    public Resume {
      absent = List.copyOf(absent);
    }
  }

  /**
   * From a recovery, which has chosen this node's topology: go on from it. A disk for which the
   * witnesses do not vouch is taken to have gone back.
   */
  public record Distrust() implements ToNodeAgent {}

  /** From an operator: these nodes are lost for good, so their answers are not awaited. */
  public record NodesLost(List<Integer> nodes) implements ToNodeAgent {
    public NodesLost {
      nodes = List.copyOf(nodes);
    }
  }

  /**
   * From an operator, when no host has a topology: start the directory's replica, to have it read.
   */
  public record OpenDirectory() implements ToNodeAgent {}

  /** From an operator, when no host has a topology: the rows of the directory's best replica. */
  public record RestoreTopology(Topology founding, List<Disk.Row> rows) implements ToNodeAgent {
    public RestoreTopology {
      rows = List.copyOf(rows);
    }
  }

  /**
   * From an operator, to one host that has the latest topology, when every replica of the directory
   * is lost and so nobody else can change that topology: these nodes are to hold it.
   */
  public record ReplaceDirectory(long epoch, List<Integer> members) implements ToNodeAgent {
    public ReplaceDirectory {
      members = List.copyOf(members);
    }
  }

  /** From the directory, for the leader of a group whose move of this epoch is copying. */
  public record CatchUp(int group, long epoch) implements ToNodeAgent {}

  /** That leader's answer, which its host passes on. */
  public record CaughtUp(long epoch) implements ToNodeAgent, ToDirectory {}

  /**
   * Shows that a shard's leader and a newcomer of its move reach each other. Each host passes it to
   * the first of the rest of its route, and the last returns it to the directory.
   */
  public record ReachabilityProbe(long move, int newcomer, List<Integer> route)
      implements ToNodeAgent, ToDirectory {
    public ReachabilityProbe {
      route = List.copyOf(route);
    }

    ReachabilityProbe passedOn() {
      return new ReachabilityProbe(move, newcomer, route.subList(1, route.size()));
    }
  }

  /**
   * A leader among the nodes that the topology gives this shard has just answered the directory.
   */
  public record ShardServing(int shard) implements ToNodeAgent {}

  public record ForwardedReply(Ref<Placement.Answer> client, Placement.Answer answer)
      implements ToNodeAgent {}
}
