package dev.piecewise.store.backup.feed;

import dev.piecewise.store.backup.BackupProtocol.Call;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A reader of the feed, with no I/O. Its driver sends each {@link Call} to the owner of its slot,
 * as often as it takes to get a reply. The shards keep nothing for it, so it may stop at any time.
 */
public final class FeedProtocol {
  /** Of all logs together, beyond what the next transaction needs. */
  private static final int READ_AHEAD_REPLIES = 32;

  private final boolean awaitsDecisions;
  private final int feedTicks;
  private final int replyBytes;
  private final SortedMap<Integer, ShardFeed> logs = new TreeMap<>();
  private final SortedMap<Long, Call> unanswered = new TreeMap<>();
  private final Set<Integer> askedSlots = new TreeSet<>();
  private final FeedMerger merger = new FeedMerger();
  private long lastNumber;

  /** The cursor that it began with, until the logs which that names have borne it out. */
  private Optional<FeedCursor> unverified;

  /** From then on, a shard that is new can only be a child whose log is whole. */
  private boolean hasBegun;

  /**
   * @param after without it, the feed has a {@link FeedStart}
   * @param firstSlots those of some shards. It finds the others, but one after another
   * @param awaitsDecisions needed for {@link #hasCaughtUp}
   */
  public FeedProtocol(
      Optional<FeedCursor> after,
      Collection<Integer> firstSlots,
      boolean awaitsDecisions,
      int feedTicks,
      int replyBytes) {
    this.hasBegun = after.isPresent();
    this.unverified = after;
    this.awaitsDecisions = awaitsDecisions;
    this.feedTicks = feedTicks;
    this.replyBytes = replyBytes;
    after.ifPresent(cursor -> cursor.places().forEach(this::discover));
    discover(0);
    firstSlots.forEach(this::discover);
    callIfNeeded();
  }

  /** The calls that await a reply and are numbered above this, in order. Numbers begin at 1. */
  public List<Call> callsAfter(long number) {
    return new ArrayList<>(unanswered.tailMap(number + 1).values());
  }

  /** Whether it has passed all that was acknowledged before it began. */
  public boolean hasCaughtUp() {
    return logs.values().stream().allMatch(ShardFeed::hasPassedFirstEnd);
  }

  /** Where it has come to, which may be beyond its last entry. Empty until it has a beginning. */
  public Optional<FeedCursor> cursor() {
    return merger.cursor();
  }

  /** Of a feed without a cursor. It is settled by the first entry, or once it has caught up. */
  public FeedStart start() {
    return merger.start;
  }

  /**
   * Takes any reply, late copies included.
   *
   * @throws CursorExpired if the feed cannot go on
   * @throws ForeignCursor likewise
   */
  public void accept(Backup.Reply reply, Consumer<FeedEntry> sink) {
    Call call = unanswered.remove(reply.number());
    if (call == null) {
      return;
    }
    int shard = reply.position().shard();
    if (!(reply.answer() instanceof Backup.FeedChanges answer)
        || reply.slots().first() != call.slot()) {
      throw new CursorExpired(shard);
    }
    ShardFeed log = logs.get(call.slot());
    List<ChangeBatch> batches = answer.changes().batches();
    if (log.lastRead() == Backup.ReadFeed.OLDEST && !batches.getFirst().inherited()) {
      if (hasBegun) {
        throw new CursorExpired(shard);
      }
      merger.beginAfter(shard, batches.getFirst().sequence());
    }
    askedSlots.remove(call.slot());
    merger.start.noteAnswer(call.slot(), answer);
    merger.read(shard, log, log.add(call.number(), reply.position(), answer, lastNumber));
    discover(reply.slots().last() + 1);
    hasBegun |= logs.values().stream().allMatch(it -> it.hasAnsweredAfter(0));
    unverified.ifPresent(this::verify);
    merger.advance(sink);
    callIfNeeded();
  }

  /** Nothing is passed before every log has answered, so they still stand at the cursor. */
  private void verify(FeedCursor cursor) {
    List<ShardFeed> named = cursor.places().stream().map(it -> logs.get(it.firstSlot())).toList();
    if (named.stream().allMatch(it -> it.hasAnsweredAfter(0))) {
      if (ShardFeed.cursorOf(named).history() != cursor.history()) {
        throw new ForeignCursor();
      }
      unverified = Optional.empty();
    }
  }

  private void discover(int firstSlot) {
    discover(new FeedCursor.Place(firstSlot, Backup.ReadFeed.OLDEST, 0));
  }

  private void discover(FeedCursor.Place start) {
    if (start.firstSlot() < Slots.COUNT && !logs.containsKey(start.firstSlot())) {
      logs.put(start.firstSlot(), new ShardFeed(start));
      merger.add(logs.get(start.firstSlot()));
    }
  }

  private void callIfNeeded() {
    int bytes = Math.clamp((long) READ_AHEAD_REPLIES * replyBytes / logs.size(), 1, replyBytes);
    for (ShardFeed log : logs.values()) {
      if ((log.queuedBytes() < bytes || merger.awaits(log)) && askedSlots.add(log.firstSlot)) {
        var query =
            new Backup.ReadFeed(
                log.lastRead(), bytes, feedTicks, awaitsDecisions && !log.hasAnsweredAfter(0));
        lastNumber++;
        unanswered.put(lastNumber, new Call(lastNumber, log.firstSlot, query, log.isReadAsOf(0)));
      }
    }
  }
}
