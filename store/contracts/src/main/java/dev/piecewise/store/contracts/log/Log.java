package dev.piecewise.store.contracts.log;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;

/**
 * A replicated log of commands. Each replica has one client, with the same node and name, so the
 * two are joined by a local link and crash together.
 *
 * <p>A <em>position</em> counts committed commands, from 1. Every replica applies the same command
 * at the same position.
 *
 * <p>A <em>leadership</em> lasts from a {@link BecameLeader} to the next {@link BecameFollower}.
 * Its number is local: it counts this replica's leaderships since the node started, from 1. A
 * replica may be deposed long before it says so, even before its {@code Lead} arrives; only {@link
 * Apply} and {@link LeadershipConfirmed} prove anything. Requests that name a leadership which is
 * over are dropped.
 *
 * <p>The log stays available while a majority of its members is up and has caught up since it last
 * started, or while all are up and {@link ListedInTopology}. It stays correct while at most one
 * member's disk is damaged. Beyond that it stops rather than go on from a log which is known to
 * lack a commit.
 */
public final class Log {
  public static final Interface<Request> REPLICA = Interface.of("log", Request.class);
  public static final Interface<Notice> CLIENT = Interface.of("log client", Notice.class);

  /** Whoever created a replica, under the same node and name. It may found and retire it. */
  public static final Interface<ToOwner> OWNER = Interface.of("log owner", ToOwner.class);

  /** In {@link BecameFollower}: no leader is known. */
  public static final int NOBODY = -1;

  /** A client sends {@link Applied} for each position that is a multiple of this. */
  public static final int PACE = 256;

  /** It also sends one when the {@link Sized} commands since its last add up to this many bytes. */
  public static final int PACE_BYTES = 64 << 10;

  /** The stamp of a command that has none, or whose stamp is not known. */
  public static final long NO_STAMP = 0;

  private Log() {}

  /** A command that may be large says so, and the log keeps its messages within bounds. */
  public interface Sized {
    /** Roughly how many bytes it takes to send. */
    int sizeBytes();
  }

  /**
   * A command whose stamp differs from that of every command of another leadership. Two logs with
   * one stamp at a position therefore agree up to there.
   */
  public interface Stamped {
    long stamp();
  }

  /** A command that depends on what other logs have committed. */
  public interface HasDependencies {
    List<LogDependency> dependencies();
  }

  /**
   * A message between a replica and its owner about {@linkplain LogDependency dependencies}. A
   * client sees them only as a delay of an election.
   */
  public sealed interface DependencyMessage {}

  public static long stampOf(Object command) {
    return command instanceof Stamped stamped ? stamped.stamp() : NO_STAMP;
  }

  /** From a client to its replica. */
  public sealed interface Request {}

  /**
   * Asks for the commands after {@code applied}, a position that the client holds durably. It is
   * sent once at each start and once for each {@link FetchSnapshot} or {@link SkipTo}; until then
   * the replica says nothing.
   *
   * @param stamp that of the command at that position, if it is {@link Stamped}
   */
  public record Open(long applied, long stamp) implements Request {
    public Open(long applied) {
      this(applied, NO_STAMP);
    }
  }

  /**
   * Offers a command, which may be any value. Some prefix of a leadership's proposals commits, in
   * order and with nothing between them. That may happen after the leadership is over, or after a
   * crash.
   */
  public record Propose(long leadership, Object command) implements Request {}

  /**
   * Asks whether this leadership is still the newest. Within a leadership, ids rise and are above
   * 0.
   */
  public record ConfirmLeadership(long leadership, long id) implements Request {}

  /**
   * The client has handled an {@link Apply}. A replica that is catching up waits for these, so that
   * its backlog stays in the log, on disk, and not in the client's queue.
   */
  public record Applied(long position) implements Request {}

  /**
   * The client holds everything up to a position that it has applied, durably, and can give other
   * clients a copy. The replica may forget those commands.
   */
  public record Checkpointed(long position) implements Request {}

  /**
   * Asks that these nodes be the members. Each must run a replica of this name, on an empty disk if
   * it is new. A later request replaces this one. If the leadership ends first, the change may or
   * may not happen: ask the next leader.
   *
   * @param epoch names the change, and is logged with it: see {@link ListedInTopology}
   */
  public record ChangeMembers(long leadership, List<Integer> members, long epoch)
      implements Request {
    public ChangeMembers {
      members = List.copyOf(members);
    }
  }

  /**
   * Advice, which is not answered: whether to put off handing the lead back to the preferred
   * member. It lapses with the leadership, and once a {@link ChangeMembers} is answered.
   */
  public record KeepLeadership(long leadership, boolean keep) implements Request {}

  /**
   * Advice, which is not answered: the client has sent a piece of its state to one that was told to
   * {@link FetchSnapshot} it. The log may slow its proposals, so that it can keep what that copy
   * needs.
   *
   * @param from is empty for the first piece of a copy, and rises with each that follows
   * @param position that of the client when it cut the piece
   */
  public record SnapshotChunkSent(long leadership, int copier, Bytes from, long position)
      implements Request {}

  /**
   * From the owner: the log is new, and these are its founders. All of them must be told the same.
   * A replica that holds anything, or has ever been retired, ignores it.
   */
  public record Bootstrap(List<Integer> members) implements Request {
    public Bootstrap {
      members = List.copyOf(members);
    }
  }

  /**
   * From the owner, after each start and whenever its contents change: a topology that is no older
   * than this start lists the replica. Until then it may be a former member on an old disk, whose
   * peers are the same, so it counts towards no quorum unless a leader has brought it up to date.
   *
   * @param membersEpoch that of the last {@link ChangeMembers} which is known to have been
   *     answered. A log from before it is obsolete
   * @param hosts every node that the log may count on: its members, and those of any change since
   * @param departures those of them that a move under way has left out
   */
  public record ListedInTopology(long membersEpoch, List<Integer> hosts, List<Departure> departures)
      implements Request {
    public ListedInTopology {
      hosts = List.copyOf(hosts);
      departures = List.copyOf(departures);
    }

    public ListedInTopology(long membersEpoch, List<Integer> hosts) {
      this(membersEpoch, hosts, List.of());
    }
  }

  /**
   * From the owner, again and again: these nodes are to be the members, so a leader should bring
   * them up to date. Each must run a replica of this name. None gets a vote by this. It lapses with
   * the leadership, and with a later change of members. A leader answers {@link CaughtUp} once that
   * change could begin.
   *
   * @param epoch below that of the {@link ChangeMembers} which is to follow
   */
  public record CatchUp(List<Integer> members, long epoch) implements Request {
    public CatchUp {
      members = List.copyOf(members);
    }
  }

  /**
   * From the owner: the replica has started on a disk that has gone back. Unless a leader has
   * brought it up to date since, its log counts as lost until one does. Answered by {@link
   * RollbackStored}.
   */
  public record DiskRolledBack() implements Request {}

  /**
   * From the owner: while the disk may have gone back, the log counts as lost. Nothing is stored.
   */
  public record DiskInDoubt(boolean isInDoubt) implements Request {}

  /**
   * From its node, which repeats any but {@link Fitness#FIT} each second. A replica starts as fit.
   */
  public record SetFitness(Fitness fitness) implements Request {}

  /**
   * From the owner, once in each start: since this start of the node, its disk has lost nothing
   * that was synced, and no other has stood in for it. So a replica that was trusted under the same
   * word is trusted again. One that is never told this is a suspect at each start.
   *
   * @param start compare it only for equality
   */
  public record TrustSince(long start) implements Request {}

  /**
   * From the owner, after {@link TrustSince}: an operator says the same of all earlier starts. Only
   * a replica that would otherwise wait for one of these nodes takes that word.
   */
  public record DiskVouched(List<Integer> absent) implements Request {
    public DiskVouched {
      absent = List.copyOf(absent);
    }
  }

  /**
   * From the owner, once the log does not need this replica. It says {@link Closing}, waits for
   * {@link Closed}, erases its entries, says {@link Erased} and stops. So nothing of this life is
   * left on a local link when the name is used again.
   *
   * @param abandoned its entries are of an abandoned history, so it keeps no note of where they
   *     ended
   */
  public record Retire(boolean abandoned) implements Request {}

  /**
   * From an operator, when the log has lost its quorum for good: start it anew from what this
   * replica holds, with these members, who must all be running. Whatever it lacks is lost, so none
   * of the log's promises spans this request. It is ignored unless the replica has no leader, and
   * has every command up to the end of its log.
   *
   * @param highest at least the highest term, index or position that any member has reported
   * @param salvage no client holds the commands that the best log has forgotten, so no leader will
   *     ever leadership. The request is then heeded unless this replica leaderships, and a client
   *     with a gap before its log keeps just what it has
   */
  public record ForceRestart(List<Integer> members, long highest, boolean salvage)
      implements Request {
    public ForceRestart {
      members = List.copyOf(members);
    }
  }

  /**
   * An order that is void if the replica has changed since the operator looked at it, for the log
   * may then have been recovered already. A salvage ignores the term, since a log without a table
   * goes on electing leaders.
   *
   * @param stored the position at the end of its log
   */
  public record ForceIfUnchanged(long term, long stored, ForceRestart order) implements Request {}

  /** From the owner, for a node: how far has this log come since a {@link LogDependency#origin}? */
  public record VerifyDependency(LogDependency origin, int node)
      implements Request, DependencyMessage {}

  /** From the owner: a member of each of these shards holds the place, or most are silent. */
  public record DependenciesVerified(List<LogDependency> dependencies)
      implements Request, DependencyMessage {
    public DependenciesVerified {
      dependencies = List.copyOf(dependencies);
    }
  }

  /**
   * For a node: does this log depend on more than any of these others has?
   *
   * @param against the shards that lack what its clients have acted on, and may yet propose
   */
  public record RollbackCheck(List<LogExtent> ends, List<Integer> against, int node, long round)
      implements Request, DependencyMessage {
    public RollbackCheck {
      ends = List.copyOf(ends);
      against = List.copyOf(against);
    }
  }

  /**
   * From the owner: the outcome of {@link RollbackCheckNeeded}.
   *
   * @param unchecked the slots of the shards that could not say. The log goes on, but its client
   *     must share no transaction with them until a {@link DeferredCheckResult} omits them
   */
  public record RollbackCheckResult(
      LogDependency end, boolean missesWrites, List<SlotRange> unchecked)
      implements Request, DependencyMessage {
    public RollbackCheckResult {
      unchecked = List.copyOf(unchecked);
    }

    /** Every shard has answered. */
    public RollbackCheckResult(LogDependency end, boolean missesWrites) {
      this(end, missesWrites, List.of());
    }
  }

  /** From the owner: the outcome of {@link DeferredCheckNeeded}, for the log under this origin. */
  public record DeferredCheckResult(
      LogDependency origin, boolean missesWrites, List<SlotRange> unchecked)
      implements Request, DependencyMessage {
    public DeferredCheckResult {
      unchecked = List.copyOf(unchecked);
    }
  }

  /** The client's last message: it has durably erased what it held, and stops. */
  public record Closed() implements Request {}

  /** From a replica to its owner. */
  public sealed interface ToOwner {}

  /** Answers {@link DiskRolledBack}, once a restart would not undo it. */
  public record RollbackStored() implements ToOwner {}

  /** Answers {@link CatchUp}. It is advice, on which no promise rests. */
  public record CaughtUp(long epoch) implements ToOwner {}

  /** The replica has been retired. */
  public record Erased() implements ToOwner {}

  /**
   * The replica holds commands of a history that its log has abandoned, and the log does not need
   * it. It cannot catch up until it has been retired and created anew.
   */
  public record HistoryDiverged() implements ToOwner {}

  /** The replica leads a log that has gone on from disks alone since its first election. */
  public record RecoveredFromDisks(List<RecoveryPoint> origins) implements ToOwner {
    public RecoveredFromDisks {
      origins = List.copyOf(origins);
    }
  }

  /**
   * A member's answer to {@link VerifyDependency}: the last place that it holds, or else its log's
   * start.
   */
  public record HeldPosition(LogDependency place, int node) implements ToOwner, DependencyMessage {}

  /**
   * The replica cannot be elected until the logs that it depends on have corroborated these. It
   * says so once, and again only if they change.
   */
  public record DependenciesUnverified(List<LogDependency> dependencies)
      implements ToOwner, DependencyMessage {
    public DependenciesUnverified {
      dependencies = List.copyOf(dependencies);
    }
  }

  /**
   * The replica could be elected from disks alone, with a log that ends here. It first needs to
   * know that no other log depends on more.
   */
  public record RollbackCheckNeeded(LogExtent reach) implements ToOwner, DependencyMessage {}

  /**
   * At each heartbeat: the replica leads a log that has yet to be compared with these slots'
   * shards.
   */
  public record DeferredCheckNeeded(LogExtent reach, List<SlotRange> unchecked)
      implements ToOwner, DependencyMessage {
    public DeferredCheckNeeded {
      unchecked = List.copyOf(unchecked);
    }
  }

  /**
   * The answer to {@link RollbackCheck}: the shards that lack what this replica depends on.
   *
   * @param trusted false if it has restarted on a disk that may be of an abandoned history
   * @param leading whether its client leads in this term
   * @param excused demoted members that need not answer, since this replica has every commit
   */
  public record RollbackCheckReply(
      List<Integer> shards,
      boolean trusted,
      long term,
      boolean leading,
      int node,
      long round,
      List<Integer> excused)
      implements ToOwner, DependencyMessage {
    public RollbackCheckReply {
      shards = List.copyOf(shards);
      excused = List.copyOf(excused);
    }
  }

  /** From a replica to its client. */
  public sealed interface Notice {}

  /**
   * The next committed command. During a leadership these are that leadership's own proposals, in
   * order: a {@link BecameFollower} comes before any other.
   */
  public record Apply(long position, Object command) implements Notice {}

  /**
   * A leadership begins. If it ever commits or confirms anything, all earlier commands were
   * applied.
   */
  public record BecameLeader(long leadership, LeadershipStart start) implements Notice {}

  /**
   * Ends the leadership, if there is one. {@code leader} is a hint: another node, or {@link
   * #NOBODY}.
   */
  public record BecameFollower(int leader) implements Notice {}

  /**
   * Answers every {@link ConfirmLeadership} of this leadership up to {@code id}: when the replica
   * took that request, no later leadership had applied or confirmed anything, anywhere.
   */
  public record LeadershipConfirmed(long leadership, long id) implements Notice {}

  /**
   * The next commands are forgotten, so the client should copy the state of the client on node
   * {@code from}, at position {@code atLeast} or later. Never sent during a leadership.
   *
   * <p>The client answers with one {@link Open}. The source may be dead or behind, so the client
   * must be able to give up: it opens where it was, and is told again whom to ask.
   */
  public record FetchSnapshot(int from, long atLeast) implements Notice {}

  /**
   * After a {@link ForceRestart}: the client's state now stands at this much higher position. It
   * saves that, and answers with one {@link Open}.
   */
  public record SkipTo(long position) implements Notice {}

  /** The replica's last notice, which may come at any time. Answered by {@link Closed}. */
  public record Closing() implements Notice {}

  /**
   * Answers this leadership's latest {@link ChangeMembers}. The log no longer needs any other node.
   */
  public record MembersChanged(long leadership, List<Integer> members, long epoch)
      implements Notice {
    public MembersChanged {
      members = List.copyOf(members);
    }
  }
}
