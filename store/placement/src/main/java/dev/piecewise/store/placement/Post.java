package dev.piecewise.store.placement;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Origin;
import dev.piecewise.store.contracts.log.Reach;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Placement;
import java.util.List;
import java.util.Optional;

/** What hosts and the directory say to each other. */
public final class Post {
  public static final Interface<ToHost> HOST = Interface.of("host", ToHost.class);
  public static final Interface<ToDirectory> DIRECTORY =
      Interface.of("directory", ToDirectory.class);

  /** In {@link News}: it comes from another host. */
  static final int HEARSAY = -1;

  private Post() {}

  public static Ref<ToDirectory> directoryAt(int node) {
    return DIRECTORY.at(node, Group.nameOf(Group.DIRECTORY));
  }

  /** Only the directory's leader heeds these. */
  public sealed interface ToDirectory {}

  /**
   * A host's heartbeat, answered by {@link News}.
   *
   * @param known the epoch of its chart
   * @param ready it durably knows this epoch, and runs every replica that it was given up to there
   * @param unsure its incarnation, until it has had news that was proven fresh
   * @param kept the shards of which it keeps a surplus replica until it hears {@link Served}
   */
  public record Report(
      int node,
      Member.Addresses addresses,
      long known,
      long ready,
      Optional<Long> unsure,
      List<Integer> kept)
      implements ToDirectory {
    public Report {
      kept = List.copyOf(kept);
    }
  }

  /**
   * Comes before a {@link Report}, from a host with tables of groups that its chart lacks. The
   * topology may have gone back to before a split, and its child's id must not be used again.
   */
  public record StrayTables(List<Integer> groups) implements ToDirectory {
    public StrayTables {
      groups = List.copyOf(groups);
    }
  }

  public record Forward(Placement.Ask ask) implements ToDirectory {}

  /** The whole chart of a host that has had older {@link News}, or news of another era. */
  public record Recalled(int node, long incarnation, Chart chart, Eras eras)
      implements ToDirectory {}

  /** From its own tenant: the origins of the directory's log, which this replica now leads. */
  public record Resumed(List<Origin> origins) implements ToDirectory {
    public Resumed {
      origins = List.copyOf(origins);
    }
  }

  public sealed interface ToHost {}

  /**
   * What a committed chart has beyond some epoch.
   *
   * @param fingerprint that of the whole chart, which a receiver must arrive at
   * @param leader the directory's leader, or {@link #HEARSAY}. A host names it only to outsiders
   * @param freshFor no later chart had been shown to anyone when this incarnation started
   */
  public record News(
      long fingerprint, Chart changes, int leader, Optional<Long> freshFor, Eras eras)
      implements ToHost {
    boolean isWhole() {
      return changes.fingerprint() == fingerprint;
    }
  }

  /** From a host that gets no answer from the directory, or is in its {@link TopologySync}. */
  public record Query(int node, long known, long incarnation) implements ToHost {}

  /** Answers a {@link Query} of that incarnation with all that the node knows beyond it. */
  public record QueryReply(int node, long incarnation, News news) implements ToHost {}

  /** From a host, for the replica of the cited shard. See {@code Log.Corroborate}. */
  public record Corroborate(Citation origin, int node) implements ToHost {}

  /** The answer of that shard's member on a node. */
  public record Holds(Citation place, int node) implements ToHost {}

  /** From a host, for every replica of a shard on the receiver. See {@code Log.Canvass}. */
  public record Canvass(List<Reach> ends, int node, long round) implements ToHost {
    public Canvass {
      ends = List.copyOf(ends);
    }
  }

  /**
   * Has the receiver put a canvass to a node that may be cut off from its asker, and pass the
   * answers back.
   */
  public record CanvassInMyPlace(Canvass canvass, int silent) implements ToHost {}

  /** The answer of one shard's replica on a node. */
  public record Objections(
      List<Integer> against,
      boolean trusted,
      long term,
      boolean reigning,
      int shard,
      int node,
      long round)
      implements ToHost {
    public Objections {
      against = List.copyOf(against);
    }
  }

  /** From an operator: these nodes are lost for good, so their answers are not awaited. */
  public record NodesLost(List<Integer> nodes) implements ToHost {
    public NodesLost {
      nodes = List.copyOf(nodes);
    }
  }

  /** From an operator, when no host has a chart: start the directory's replica, to have it read. */
  public record OpenDirectory() implements ToHost {}

  /** From an operator, when no host has a chart: the rows of the directory's best replica. */
  public record RestoreChart(Chart founding, List<Disk.Row> rows) implements ToHost {
    public RestoreChart {
      rows = List.copyOf(rows);
    }
  }

  /**
   * From an operator, to one host that has the latest chart, when every replica of the directory is
   * lost and so nobody else can change that chart: these nodes are to hold it.
   */
  public record ReplaceDirectory(long epoch, List<Integer> members) implements ToHost {
    public ReplaceDirectory {
      members = List.copyOf(members);
    }
  }

  /**
   * Shows that a shard's leader and a newcomer of its move reach each other. Each host passes it to
   * the first of the rest of its route, and the last returns it to the directory.
   */
  public record Echo(long move, int newcomer, List<Integer> route) implements ToHost, ToDirectory {
    public Echo {
      route = List.copyOf(route);
    }

    Echo passedOn() {
      return new Echo(move, newcomer, route.subList(1, route.size()));
    }
  }

  /** A leader among the nodes that the chart gives this shard has just answered the directory. */
  public record Served(int shard) implements ToHost {}

  public record Relay(Ref<Placement.Answer> client, Placement.Answer answer) implements ToHost {}
}
