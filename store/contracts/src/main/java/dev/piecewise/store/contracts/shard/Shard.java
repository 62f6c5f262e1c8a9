package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/**
 * A shard: the keys and ids of some slots, and the votes on the attempts that touch them. Its
 * replicas answer at {@code REPLICA.at(node, "7")}, named by the shard's decimal id. Any message
 * may be lost, so a coordinator resends until it is answered. Resending is always harmless.
 *
 * <p>A shard that waits too long for a {@link Decide} finds the decision out by itself (see {@link
 * PeerShard}), so a coordinator may stop at any time.
 */
public final class Shard {
  public static final Interface<Request> REPLICA = Interface.of("shard", Request.class);
  public static final Interface<Reply> CLIENT = Interface.of("shard client", Reply.class);

  /** The hint of a replica that knows no leader. */
  public static final int NO_LEADER = -1;

  private Shard() {}

  /** The address of a shard's replica on a node. */
  public static Ref<Request> at(int node, int shard) {
    return REPLICA.at(node, Integer.toString(shard));
  }

  /** From a coordinator to a shard. */
  public sealed interface Request {}

  /**
   * Asks for a vote; answered by {@link Voted} or {@link Forgotten}. An attempt with one part is
   * decided with its vote, and needs no {@link Decide}.
   *
   * <p>After a split, the same request may be sent to the new owner of the part's slot. If the part
   * now has keys on both sides and no vote, it is refused, and the attempt has to be cut anew.
   *
   * @param slots the {@link Subtransaction#slot} of every part, this one included; one for each
   *     shard
   * @param id the client's, if another part claims it. It is kept with the vote, so that a forced
   *     recovery can name the transaction when that part is lost
   * @param mayAwaitFunds whether the sender would rather {@linkplain AwaitFunds await funds} than
   *     have a debit wait for them here, while the other parts hold their keys
   */
  public record Prepare(
      AttemptId attempt,
      TransactionAge age,
      List<Integer> slots,
      Subtransaction part,
      Ref<Reply> client,
      Optional<Bytes> id,
      boolean mayAwaitFunds)
      implements Request {
    public Prepare {
      slots = List.copyOf(slots);
    }

    public Prepare(
        AttemptId attempt,
        TransactionAge age,
        List<Integer> slots,
        Subtransaction part,
        Ref<Reply> client) {
      this(attempt, age, slots, part, client, Optional.empty(), false);
    }
  }

  /** Asks for the vote on a part, and has it refused if there is none yet. Answered as above. */
  public record Withdraw(AttemptId attempt, int slot, Ref<Reply> client) implements Request {}

  /**
   * Tells the decision, and is not answered. The sender promises that it has seen a {@link Vote.No}
   * or else the votes on all parts, and that {@code commit} is true exactly if all are yes.
   *
   * <p>It may also abort an attempt that cannot write, because no part does or one has declined, if
   * it makes no more use of that attempt's votes.
   *
   * @param dependencies the {@linkplain Voted#position position} of each vote that it follows from,
   *     if the attempt may write. An abort has them too, since an older disk may hold another vote
   */
  public record Decide(AttemptId attempt, boolean commit, List<LogDependency> dependencies)
      implements Request {
    public Decide {
      dependencies = List.copyOf(dependencies);
    }
  }

  /**
   * Asks what the vote on a part would be, at some moment between this request and its {@link
   * Voted}. Nothing is written, logged or held. This serves reads within one shard, and with a
   * claim it looks up an id.
   */
  public record Read(AttemptId attempt, Subtransaction part, Ref<Reply> client)
      implements Request {}

  /**
   * A read whose answer will be joined with those of other shards. A shard drops it while it has
   * yet to compare its log with one of theirs, since the two may show half of a transaction.
   *
   * @param slots the {@link Subtransaction#slot} of every part, this one included
   */
  public record JointRead(Read read, List<Integer> slots) implements Request {
    public JointRead {
      slots = List.copyOf(slots);
    }
  }

  /**
   * Reads what the vote on one debit would be, before its attempt begins, so that it holds nothing
   * anywhere while it waits. A decline is as true as any read. A yes or {@link
   * Vote.Refused#FUNDS_RESERVED} means that the attempt should begin now. The money is kept for
   * that age.
   */
  public record AwaitFunds(Read debit, TransactionAge age, Bytes id) implements Request {}

  /**
   * Looks an id up, for a coordinator that thinks that the claim's deadline has passed. If the
   * shard agrees, it first makes every deadline up to that one expire, for good. So the answer is
   * {@link Vote.Known}, {@link Vote.Expired}, or a yes if the deadline is still open.
   */
  public record Expire(Read lookup) implements Request {
    public Expire {
      Require.that(lookup.part().claim().isPresent(), "only a claim has a deadline");
    }

    public long untilMillis() {
      return lookup.part().claim().orElseThrow().outcome().untilMillis();
    }
  }

  /**
   * Asks for about {@code limit} keys in the order of their {@link ScanCursors cursors}; answered
   * by {@link Keys}. To flush a shard, scan it and delete what is found.
   *
   * @param prefix if there is one, the keys, their order and both cursors are those of {@link
   *     KeyRanges}
   */
  public record Scan(
      AttemptId attempt, long cursor, int limit, Ref<Reply> client, Optional<Bytes> prefix)
      implements Request {
    public Scan(AttemptId attempt, long cursor, int limit, Ref<Reply> client) {
      this(attempt, cursor, limit, client, Optional.empty());
    }

    public int slot() {
      return prefix.isPresent() ? Slots.of(prefix.get()) : ScanCursors.slotOf(cursor);
    }
  }

  /** Asks the owner of a slot how many keys it has; answered by {@link Counted}. */
  public record Count(AttemptId attempt, int slot, Ref<Reply> client) implements Request {}

  /** Asks a replica who leads; answered by {@link Leader}. */
  public record Probe(Ref<Reply> client) implements Request {}

  /** From a shard to a coordinator. */
  public sealed interface Reply {}

  /**
   * The vote on the part that {@code slot} names.
   *
   * @param position a committed one in the sender's log. If the vote is logged, then by there
   */
  public record Voted(AttemptId attempt, int slot, Vote vote, LogDependency position)
      implements Reply {}

  /**
   * The vote cannot be repeated, and the attempt may have committed, or may yet. Either it is so
   * old that the vote, if there was one, is forgotten, or the vote read too much to be logged
   * whole.
   */
  public record Forgotten(AttemptId attempt, int slot) implements Reply {}

  /**
   * Every key that was there throughout the scan, with a cursor from the one asked up to but not
   * including {@code next}, and no key that was absent throughout. It may be none. They are in the
   * order of their cursors.
   *
   * @param next where to go on, perhaps in another shard; {@link ScanCursors#END} after the last
   *     slot
   */
  public record Keys(AttemptId attempt, List<Bytes> keys, long next) implements Reply {
    public Keys {
      keys = List.copyOf(keys);
    }
  }

  /** Counts every key that was in these slots throughout, and none that was absent throughout. */
  public record Counted(AttemptId attempt, SlotRange slots, long keys) implements Reply {}

  /**
   * Advice, which may be stale or wrong. It says nothing about any attempt, since a copy of the
   * same request may have been served.
   */
  public sealed interface Hint extends Reply {}

  /**
   * The replica on {@code node} thinks that {@code leader} leads. It answers every request that way
   * unless it leads. A shard that cannot commit soon says {@link #NO_LEADER}.
   */
  public record Leader(int shard, int node, int leader) implements Hint {}

  /** The shard has too much work, and dropped a request. Start nothing new there for a moment. */
  public record Overloaded(int shard) implements Hint {}

  /** The shard has handed over some of the slots that a request named. They went here. */
  public record Rerouted(ShardMap.Range route) implements Hint {}

  /** A replica that knows no leader, perhaps because it was left behind, knows of these nodes. */
  public record Relocated(ShardMap.Owner owner) implements Hint {}

  /** The shard refuses attempts stamped below this. Sent along with each answer to one of those. */
  public record Sealed(long below) implements Hint {}

  /**
   * The shard has seen a transaction that was born at this time, well after one that the
   * coordinator has sent since. Transactions that begin from now on should be younger.
   */
  public record ClockHint(long millis) implements Hint {}
}
