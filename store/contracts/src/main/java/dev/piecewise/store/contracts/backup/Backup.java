package dev.piecewise.store.contracts.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * How a serving shard is copied. While it has a subscriber, a shard keeps a replicated change log
 * of {@link ChangeBatch}es. Its rows are read a page at a time, and each page says which batches it
 * reflects. The feed reads the same log, which is then kept by age. Nothing here takes a lock or
 * delays a vote.
 *
 * <p>Only a confirmed leader that owns the request's slot answers. Any message may be lost, and
 * resending is harmless.
 */
public final class Backup {
  public static final Interface<Request> SHARD = Interface.of("backed-up shard", Request.class);
  public static final Interface<Reply> READER = Interface.of("backup reader", Reply.class);

  /** The unit in which leases are counted, by whoever leads the shard. */
  public static final Duration LEASE_TICK = Duration.ofSeconds(5);

  /** A request for more bytes than this gets only so many. */
  public static final int MOST_BYTES = 512 << 10;

  private Backup() {}

  /** The ticks that last for at least this time. */
  public static int ticksIn(Duration time) {
    return Math.clamp(Math.ceilDiv(time.toSeconds(), LEASE_TICK.toSeconds()), 1, Integer.MAX_VALUE);
  }

  /** Empty if the key is absent. It must be no outline. */
  public static Optional<Content> contentOf(VersionedValue cell) {
    return cell.isStream()
        ? Optional.of(new Head(cell.stream()))
        : cell.value().map(it -> new Value(it, cell.expiry()));
  }

  /** The address of a shard's replica on a node. */
  public static Ref<Request> at(int node, int shard) {
    return SHARD.at(node, Integer.toString(shard));
  }

  /**
   * A query to the owner of a slot.
   *
   * @param subscriber names one backup, and is never used for another
   * @param number comes back in the reply
   */
  public record Request(long subscriber, long number, int slot, Query query, Ref<Reply> reader) {}

  /** What a request asks. */
  public sealed interface Query {}

  /**
   * Answered by {@link Subscribed}. A split's child inherits the subscription. It ends if the
   * subscriber falls too far behind, or if the shard's log may have lost writes.
   *
   * @param leaseTicks how long it lasts after the change log was last read to its end
   */
  public record Subscribe(int leaseTicks) implements Query {}

  /** Answered by {@link NotSubscribed}. */
  public record Unsubscribe() implements Query {}

  /**
   * Asks for about so many bytes of batches; answered by {@link Changes}. Those up to {@code after}
   * may then be deleted.
   *
   * @param feedTicks above 0 to keep them for the feed all the same, while they are few
   */
  public record ReadChanges(long after, int bytes, int feedTicks) implements Query {}

  /**
   * Asks for batches without a subscription. Answered by {@link FeedChanges}, or by {@link
   * NotSubscribed} if the log does not go on from {@code after}.
   *
   * @param after or {@link #OLDEST}
   * @param feedTicks how long batches are kept, and how long they are logged after the last such
   *     read
   * @param awaitsDecisions whether it first waits as {@link AwaitDecisions} does
   */
  public record ReadFeed(long after, int bytes, int feedTicks, boolean awaitsDecisions)
      implements Query {
    /**
     * Begins at a child's first batch, or at one that repeats the dependencies of all before it.
     */
    public static final long OLDEST = -1;
  }

  /** Turns the feed off, and deletes what it has kept. It is not answered. */
  public record EndFeed() implements Query {}

  /** Answered by {@link Decided}, once the attempts that are undecided now have been decided. */
  public record AwaitDecisions() implements Query {}

  /**
   * Asks for about so many rows from a {@linkplain ScanCursors cursor} on; answered by {@link
   * Page}. It first waits as {@link AwaitDecisions} does.
   *
   * @param bytes the page ends early once its large values add up to this
   */
  public record ReadPage(Section section, long cursor, int rows, int bytes) implements Query {}

  /**
   * Asks for the entries of the streams with these cursors, which are in one slot; answered by
   * {@link Entries}.
   *
   * @param after empty, or from the last answer
   */
  public record ReadEntries(long firstCursor, long lastCursor, Bytes after, int rows, int bytes)
      implements Query {
    public ReadEntries after(Bytes place) {
      return new ReadEntries(firstCursor, lastCursor, place, rows, bytes);
    }
  }

  /** The two kinds of rows that a backup has. */
  public enum Section {
    KEYS,
    IDS
  }

  /**
   * Answers a {@link Request}.
   *
   * @param slots those that the shard owns. It never gives up the first
   * @param position in the shard's log: what a page reflects, or how far the changes are complete
   */
  public record Reply(long number, SlotRange slots, LogDependency position, Answer answer) {}

  /** What a reply says. */
  public sealed interface Answer {}

  /** Whatever the shard commits from now on is in a batch after this one. */
  public record Subscribed(long sequence) implements Answer {}

  /** Those of the awaited attempts that committed are in the batches up to this one. */
  public record Decided(long sequence) implements Answer {}

  /** The subscription has ended, or the shard has no room for it. */
  public record NotSubscribed() implements Answer {}

  /**
   * The batches that follow {@code after}, with none left out.
   *
   * @param after above the one asked for if this shard's log for the subscriber begins later
   * @param afterAuthor the {@linkplain ChangeBatch#author author} of that one
   * @param atEnd whether the shard had committed no others
   */
  public record Changes(long after, int afterAuthor, List<ChangeBatch> batches, boolean atEnd)
      implements Answer {
    public Changes {
      batches = List.copyOf(batches);
    }
  }

  /**
   * Answers {@link ReadFeed}.
   *
   * @param undecidedFrom an attempt with a lower stamp, if its vote is at or before the reply's
   *     position, commits here in no later batch than these
   * @param last the last batch that the shard has committed
   * @param clockMillis what the leader's clock shows now
   * @param tick the log's {@linkplain ChangeBatch#tick count} now
   */
  public record FeedChanges(
      Changes changes, long undecidedFrom, long last, long clockMillis, int tick)
      implements Answer {}

  /**
   * The rows from the cursor asked for up to but not including {@code next}, in order.
   *
   * @param sequence a row that is not listed was absent after this batch
   * @param expiredBelowMillis above the deadline of every id that the shard has forgotten
   * @param closed those of its {@link IdFence}. An outcome that the fence covers is listed as
   *     uncertain
   */
  public record Page(
      long next,
      long sequence,
      List<Row> rows,
      long expiredBelowMillis,
      List<IdFence.Closed> closed)
      implements Answer {
    public Page {
      rows = List.copyOf(rows);
      closed = List.copyOf(closed);
    }
  }

  /** A key or an id as it was after the batch {@code sequence}; empty if it was absent. */
  public record Row(long cursor, Bytes name, long sequence, Optional<Content> content) {}

  /**
   * Entries in the order of their streams' cursors. Some may be left over, and count in no head.
   *
   * @param last where the next answer goes on; empty if there are no more
   */
  public record Entries(List<EntryRow> rows, Bytes last) implements Answer {
    public Entries {
      rows = List.copyOf(rows);
    }
  }

  /** {@code created} is as in the stream's {@link StreamHead}. */
  public record EntryRow(long cursor, Bytes stream, long created, StreamEntry entry) {}

  /** What a backup keeps under a name. */
  public sealed interface Content {}

  /** That of a key. */
  public record Value(Bytes bytes, Optional<Expiry> expiry) implements Content {
    public Value(Bytes bytes) {
      this(bytes, Optional.empty());
    }

    /** As if it had been set once. */
    public VersionedValue cell() {
      return new VersionedValue(Optional.of(bytes), 1, 0, expiry);
    }
  }

  /** That of a key which holds a stream. */
  public record Head(StreamHead head) implements Content {}

  /**
   * Beside a {@link Head}, and under its name: one for each of its entries.
   *
   * @param entry as a restore makes it, with the number and balance that the backup's other entries
   *     leave it
   * @param live what its own cluster gave it, which may have put others before it
   */
  public record Entry(StreamEntry entry, StreamEntry.Stamp live) implements Content {
    public Entry(StreamEntry entry) {
      this(entry, entry.stamp());
    }
  }

  /** That of an id. */
  public record Outcome(RecordedOutcome outcome) implements Content {}
}
