package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A shard's log of what it commits, kept only while it has a subscriber or feeds: see {@link
 * Backup}. Each batch is a row of the write that it describes, so the two survive or are lost
 * together.
 */
final class ChangeLog {
  private static final int MOST_SUBSCRIBERS = 16;

  /** A subscription ends if so much is logged without its subscriber's catching up. */
  private static final long MOST_BACKLOG_BYTES = 512L << 20;

  /** More batches than a shard writes in a millisecond. */
  private static final int SEQUENCES_A_MILLISECOND = 16;

  private static final long LONGEST_LEAP = 1L << 40;

  /** The batch of the next write. */
  private static final class OpenBatch {
    final long previous;
    final int previousAuthor;
    final List<ChangeBatch.Commit> commits = new ArrayList<>();

    /** How many commits have their time, or -1 if the batch itself has none. */
    int timed = -1;

    long millis;
    boolean inherited;
    boolean beginsSegment;

    OpenBatch(long previous, int previousAuthor) {
      this.previous = previous;
      this.previousAuthor = previousAuthor;
    }
  }

  private final WritePipeline writePipeline;
  private final SortedMap<Long, ShardRow.Subscription> subscriptions = new TreeMap<>();

  /** The latest batches that were sent, among them all that are not yet committed. */
  private final Deque<ChangeBatch> latest = new ArrayDeque<>();

  /** Null while the feed is off. */
  private FeedRetention feed;

  /** Null until the leader has built it. */
  private PreparedTransactions prepared;

  /** The next batch has no lower a sequence. */
  private long leastSequence;

  /** This leader's name as an {@linkplain ChangeBatch#author author}, once the log is on. */
  private int ownName;

  private long sequence;
  private int author;
  private long trimmed;
  private long loggedBytes;
  private int ticks;

  /** Null unless the next write has a batch, whose number is {@code sequence}. */
  private OpenBatch open;

  /** Null unless there are recovered subscriptions, made under this origin, to {@link #resume}. */
  private LogDependency recoveredOrigin;

  private boolean timerSet;

  ChangeLog(WritePipeline writePipeline) {
    this.writePipeline = writePipeline;
  }

  void watch(PreparedTransactions holders) {
    prepared = holders;
  }

  /** A child reads its table again once it has its slots. */
  void forgetRecovered() {
    subscriptions.clear();
    feed = null;
    recoveredOrigin = null;
  }

  void recover(ShardRow.ChangeLogHead head) {
    sequence = head.sequence();
    author = head.author();
    trimmed = head.trimmed();
    loggedBytes = head.loggedBytes();
    ticks = head.tick();
    head.subscriptions().forEach(it -> subscriptions.put(it.subscriber(), it));
    feed = head.feed().orElse(null);
    recoveredOrigin = isOn() ? head.origin() : null;
  }

  /** Whether commits have to be {@linkplain #append appended}. */
  boolean isOn() {
    return feed != null || !subscriptions.isEmpty();
  }

  /** Called after each input while the shard serves, and so before its first vote or decision. */
  void keepTime(Context context) {
    if (recoveredOrigin != null) {
      resume(context);
    }
    if (open != null) {
      noteTime(context);
    }
    if (isOn() && !timerSet) {
      timerSet = true;
      context.setTimer(LeaderTimer.CHANGE_LOG_LEASE, Backup.LEASE_TICK);
    }
  }

  void append(ChangeBatch.Commit commit) {
    openBatch();
    open.commits.add(commit);
    // Its operations may be far larger than what they write, and a reader takes a batch whole.
    writePipeline.weigh(ShardRow.bytesOf(commit.part()));
  }

  /** Adds the batch to a write that is about to be sent with these dependencies. */
  void beforeWrite(Collection<LogDependency> dependencies, Context context) {
    if (!isOn() || recoveredOrigin != null || (open == null && dependencies.isEmpty())) {
      return;
    }
    openBatch();
    noteTime(context);
    var row = new ShardRow.LoggedChanges(close(dependencies));
    writePipeline.put(RowKeys.changeBatch(sequence), row);
    loggedBytes +=
        row.batch().commits().isEmpty() && dependencies.isEmpty() ? 0 : row.approximateBytes();
    if (subscriptions
        .values()
        .removeIf(it -> loggedBytes - it.caughtUpAtBytes() > MOST_BACKLOG_BYTES)) {
      trim();
    }
    logHead();
  }

  /** Does nothing if it is subscribed already, or if there is no room. */
  void subscribe(long subscriber, int leaseTicks, Context context) {
    if (subscriptions.containsKey(subscriber) || subscriptions.size() >= MOST_SUBSCRIBERS) {
      return;
    }
    leaveGapIfOff(context);
    subscriptions.put(
        subscriber, new ShardRow.Subscription(subscriber, sequence, leaseTicks, 0, loggedBytes));
    logHead();
  }

  /** Turns the feed on, or keeps it on. It begins with the batches that backups have kept. */
  void keepFeed(int forTicks, boolean byReader, Context context) {
    if (feed == null) {
      leaveGapIfOff(context);
      skipSequences(context);
      feed = FeedRetention.after(trimmed).renewed(forTicks, byReader, loggedBytes);
      beginSegment();
    }
    long limit = feed.lapsesAtBytes();
    feed = feed.renewed(forTicks, byReader, loggedBytes);
    // So the first read after each tick is logged, before it is answered.
    if (byReader && feed.lapsesAtBytes() != limit) {
      logHead();
    }
  }

  void endFeed(Context context) {
    if (feed != null) {
      context.mark("ended the feed for a full disk");
      feed = null;
      trim();
    }
  }

  /** The batch after which a read of the feed begins; empty if what follows that is not kept. */
  OptionalLong feedStart(long after) {
    if (feed != null && after == Backup.ReadFeed.OLDEST) {
      return OptionalLong.of(feed.oldest());
    }
    return feed != null && after >= trimmed && after <= sequence
        ? OptionalLong.of(after)
        : OptionalLong.empty();
  }

  /**
   * No attempt with a lower stamp holds keys, or is in a batch that the table does not yet show.
   */
  long undecidedFrom() {
    forgetCommitted();
    Stream<ChangeBatch.Commit> unsent = open == null ? Stream.empty() : open.commits.stream();
    return Stream.concat(latest.stream().flatMap(batch -> batch.commits().stream()), unsent)
        .flatMap(commit -> commit.attempt().stream())
        .mapToLong(AttemptId::stamp)
        .reduce(prepared.oldestStamp(), Math::min);
  }

  void unsubscribe(long subscriber) {
    if (subscriptions.remove(subscriber) != null) {
      trim();
    }
  }

  /** The table has changed in a way that no batch tells. */
  void endSubscriptions() {
    if (isOn()) {
      forgetRecovered();
      trim();
    }
  }

  /** The last batch that a subscriber no longer needs; empty if it is not subscribed. */
  OptionalLong acknowledged(long subscriber) {
    ShardRow.Subscription subscription = subscriptions.get(subscriber);
    return subscription == null
        ? OptionalLong.empty()
        : OptionalLong.of(subscription.acknowledged());
  }

  void acknowledge(long subscriber, long batch) {
    subscriptions.computeIfPresent(
        subscriber, (_, it) -> it.acknowledging(Math.min(batch, committedSequence())));
  }

  /** The subscriber has read to the end. */
  void renew(long subscriber) {
    subscriptions.computeIfPresent(subscriber, (_, it) -> it.renewed(loggedBytes));
  }

  /** The last batch, which may not be committed yet. */
  long sequence() {
    return sequence;
  }

  /** The last batch that the table's answers reflect now. */
  long committedSequence() {
    forgetCommitted();
    return !latest.isEmpty()
        ? latest.getFirst().previous()
        : open != null ? open.previous : sequence;
  }

  /** The author of {@link #committedSequence}. */
  int committedAuthor() {
    forgetCommitted();
    return !latest.isEmpty()
        ? latest.getFirst().previousAuthor()
        : open != null ? open.previousAuthor : author;
  }

  /** See {@link ChangeBatch#tick}. */
  int ticks() {
    return ticks;
  }

  void tick(Context context) {
    timerSet = false;
    if (!isOn()) {
      return;
    }
    subscriptions.replaceAll((_, it) -> it.older());
    if (subscriptions.values().removeIf(it -> it.idleTicks() > it.leaseTicks())) {
      context.mark("ended an idle subscription");
    }
    if (feed != null) {
      ticks++;
      ageFeed(context);
    }
    trim();
  }

  private void ageFeed(Context context) {
    feed = feed.older(loggedBytes);
    if (feed.hasLapsed(loggedBytes)) {
      context.mark("ended an idle feed");
      feed = null;
    } else if (feed.needsSegment(loggedBytes)) {
      context.mark("began a segment of the feed");
      beginSegment();
    }
  }

  private void beginSegment() {
    openBatch();
    open.beginsSegment = true;
    feed = feed.withSegment(open.previous, loggedBytes);
    logHead();
  }

  /**
   * The gap stands for what was not logged, in case a reader asks for what follows an old batch. A
   * cursor can name the gap's own number, so a log that was lost or has gone back must not come to
   * the same one again.
   */
  private void leaveGapIfOff(Context context) {
    if (!isOn()) {
      sequence = unusedSequence(context);
      trimmed = sequence;
      takeName(context);
      author = ownName;
    }
  }

  /** A recovery can take the log back within one process. */
  private void takeName(Context context) {
    ownName = Long.hashCode(context.incarnation() + writePipeline.recoveryPoint().originIndex());
  }

  /** By the clock. If the log is ahead of that, a random leap takes its place. */
  private long unusedSequence(Context context) {
    long byClock = context.clockMillis() * SEQUENCES_A_MILLISECOND;
    return byClock > sequence
        ? byClock
        : sequence + 1 + Math.floorMod(context.incarnation(), LONGEST_LEAP);
  }

  /** Disks that have gone back would give numbers out again, and a cursor from before would fit. */
  private void skipSequences(Context context) {
    leastSequence = context.clockMillis() * SEQUENCES_A_MILLISECOND;
  }

  private void resume(Context context) {
    LogDependency origin = recoveredOrigin;
    recoveredOrigin = null;
    takeName(context);
    if (origin.shard() != writePipeline.recoveryPoint().shard()) {
      context.mark("inherited a subscription");
      trimmed = sequence;
      subscriptions.replaceAll((_, it) -> it.acknowledging(sequence));
      inherit();
      writePipeline.positionAndDependencies().stream()
          .filter(it -> it.shard() == origin.shard())
          .forEach(writePipeline::dependOn);
    } else if (!origin.equals(writePipeline.recoveryPoint())) {
      context.mark("ended subscriptions at a recovery point");
      subscriptions.clear();
      trim();
      if (feed != null) {
        skipSequences(context);
        openBatch();
      }
    }
  }

  private void inherit() {
    if (feed != null) {
      feed = feed.inheritedAfter(sequence, loggedBytes);
    }
    openBatch();
    open.inherited = true;
  }

  /** The head changes at once, since a split may hand it to a child before the write is sent. */
  private void openBatch() {
    if (open == null) {
      open = new OpenBatch(sequence, author);
      sequence = Math.max(sequence + 1, leastSequence);
      author = ownName;
      logHead();
    }
  }

  private void noteTime(Context context) {
    if (open.timed == open.commits.size()) {
      return;
    }
    long now = context.clockMillis();
    if (open.timed < 0) {
      open.millis = now;
      open.timed = 0;
    }
    for (; open.timed < open.commits.size(); open.timed++) {
      open.commits.set(open.timed, open.commits.get(open.timed).delayedBy(now - open.millis));
    }
  }

  private ChangeBatch close(Collection<LogDependency> dependencies) {
    LogDependency position = writePipeline.position();
    var batch =
        new ChangeBatch(
            sequence,
            position.position(),
            open.beginsSegment
                ? writePipeline.positionAndDependencies().stream()
                    .filter(it -> it.shard() != position.shard())
                    .toList()
                : List.copyOf(dependencies),
            open.commits,
            open.previous,
            position.originIndex(),
            open.millis,
            prepared.oldestStamp(),
            open.inherited,
            author,
            open.previousAuthor,
            ticks);
    open = null;
    forgetCommitted();
    latest.add(batch);
    return batch;
  }

  private void forgetCommitted() {
    long committed = writePipeline.committedPosition().position();
    while (!latest.isEmpty() && latest.getFirst().position() <= committed) {
      latest.removeFirst();
    }
  }

  private void trim() {
    long needless =
        subscriptions.values().stream()
            .mapToLong(ShardRow.Subscription::acknowledged)
            .reduce(feed == null ? sequence : feed.keptAfter(), Math::min);
    if (!isOn()) {
      open = null;
      latest.clear();
    }
    if (needless > trimmed) {
      writePipeline.deleteRange(
          RowKeys.changeBatch(trimmed + 1), RowKeys.after(RowKeys.changeBatch(needless)));
      trimmed = needless;
    }
    logHead();
  }

  private void logHead() {
    writePipeline.put(
        RowKeys.CHANGE_LOG_HEAD,
        new ShardRow.ChangeLogHead(
            writePipeline.recoveryPoint(),
            sequence,
            trimmed,
            loggedBytes,
            List.copyOf(subscriptions.values()),
            Optional.ofNullable(feed),
            author,
            ticks));
  }
}
