package dev.piecewise.store.contracts.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.LogDependency;
import java.util.List;

/**
 * A replicated, ordered map from keys to values. Each replica serves one client, which has the same
 * node and name.
 *
 * <p>A client can use the table only during a <em>leadership</em>, from {@link BecameLeader} to the
 * next {@link BecameFollower} or crash. Requests that name a leadership which has ended are
 * ignored. A replica may be deposed long before it says so. Until then it still answers reads, from
 * a table that others have since changed, so <b>what a client has read is known to be fresh only
 * once a later {@link Write} or {@link ConfirmLeadership} is acknowledged</b>.
 *
 * <p>A leadership's writes commit in order and without gaps. Those that were never acknowledged may
 * still commit after the leadership has ended, but not after a later leadership has had any answer.
 */
public final class Table {
  public static final Interface<Request> REPLICA = Interface.of("table", Request.class);
  public static final Interface<Reply> CLIENT = Interface.of("table client", Reply.class);

  /** The hint of a replica that knows no leader. */
  public static final int NO_LEADER = -1;

  /**
   * Above every key: a client's keys never begin with this byte, though its ranges may end here.
   */
  public static final Bytes END = Bytes.wrap(new byte[] {(byte) 0xff});

  /** The row that stands for {@link Torn}. The client deletes it once it has mended the table. */
  public static final Bytes TORN = Bytes.wrap(new byte[] {(byte) 0xfe, 't', 'o', 'r', 'n'});

  private Table() {}

  /** A stored value that may be large. Copies between replicas use this to bound their messages. */
  public interface Sized {
    int approximateBytes();
  }

  /** From a client to its replica. */
  public sealed interface Request {
    long leadership();
  }

  /**
   * Makes the changes in order, all or none.
   *
   * @param number 1 for a leadership's first write, and one more for each that follows
   * @param dependencies the positions in other shards' logs on which the changes depend
   */
  public record Write(
      long leadership, long number, List<Disk.Change> changes, List<LogDependency> dependencies)
      implements Request {
    public Write {
      changes = List.copyOf(changes);
      dependencies = List.copyOf(dependencies);
    }

    public Write(long leadership, long number, List<Disk.Change> changes) {
      this(leadership, number, changes, List.of());
    }
  }

  /** A request that is answered with {@link Rows}, in the order of asking. */
  public sealed interface Query extends Request {
    /** Any number that the client likes; it comes back in the answer. */
    long id();
  }

  /** Asks for those of the keys that are present, in the order given. */
  public record Read(long leadership, long id, List<Bytes> keys) implements Query {
    public Read {
      keys = List.copyOf(keys);
    }
  }

  /**
   * Asks for the first {@code limit} rows from {@code from} up to but not including {@code to}.
   *
   * @param bytes the answer ends early with the row that takes its {@link SizeEstimates size} to
   *     this
   */
  public record Scan(long leadership, long id, Bytes from, Bytes to, int limit, int bytes)
      implements Query {
    public static final int ANY_SIZE = Integer.MAX_VALUE;

    public Scan(long leadership, long id, Bytes from, Bytes to, int limit) {
      this(leadership, id, from, to, limit, ANY_SIZE);
    }
  }

  /**
   * Asks whether the leadership still holds. A deposed replica does not answer.
   *
   * @param number above 0, and above that of the leadership's previous {@code Confirm}
   */
  public record ConfirmLeadership(long leadership, long number) implements Request {}

  /**
   * Asks that these nodes hold the replicas. A later request replaces this one. If the leadership
   * ends first, the change may or may not happen: ask the next leader.
   *
   * @param epoch names the change. Once it is answered, no state from before it may be served again
   */
  public record ChangeMembers(long leadership, List<Integer> members, long epoch)
      implements Request {
    public ChangeMembers {
      members = List.copyOf(members);
    }
  }

  /**
   * Advice, which is not answered: whether the client has long work in hand that ends with its
   * leadership. If so, the lead is not handed back to the preferred replica.
   */
  public record KeepLeadership(long leadership, boolean keep) implements Request {}

  /** The client's last message, in answer to {@link Closing}. It stops. */
  public record Closed() implements Request {
    @Override
    public long leadership() {
      return 0;
    }
  }

  /** From a replica to its client. */
  public sealed interface Reply {}

  /**
   * A leadership begins, and nobody else's write will show in it.
   *
   * @param leadership 1 for the first since this node started, and one more for each that follows
   * @param start write number {@code n} is its proposal number {@code n}
   */
  public record BecameLeader(long leadership, LeadershipStart start) implements Reply {}

  /**
   * Follows a {@link BecameLeader} at once, if an operator has restarted the log from a replica
   * that had not caught up with a copy. Each row was then committed, but not all at one time.
   */
  public record Torn(long leadership) implements Reply {}

  /**
   * The leadership, if there was one, has ended. Sent again whenever the hint changes.
   *
   * @param leader the node to try instead, or {@link #NO_LEADER}; it may be wrong
   */
  public record BecameFollower(int leader) implements Reply {}

  /** This write is committed and durable. Each is acknowledged by itself, in order. */
  public record Written(long leadership, long number) implements Reply {}

  /**
   * Answers a query from the table as the leadership found it, changed by exactly those of its
   * writes whose {@link Written} came before this message.
   */
  public record Rows(long leadership, long id, List<Disk.Row> rows) implements Reply {
    public Rows {
      rows = List.copyOf(rows);
    }
  }

  /**
   * The leadership still held when this {@link ConfirmLeadership} was asked. It answers the earlier
   * ones too, which may get no answer of their own. It says nothing about writes that await their
   * {@link Written}.
   */
  public record LeadershipConfirmed(long leadership, long number) implements Reply {}

  /** The replica's last message: its owner is retiring it. Answered by {@link Closed}. */
  public record Closing() implements Reply {}

  /**
   * Answers the leadership's latest {@link ChangeMembers}. The table needs no other node any more.
   */
  public record MembersChanged(long leadership, List<Integer> members, long epoch)
      implements Reply {
    public MembersChanged {
      members = List.copyOf(members);
    }
  }
}
