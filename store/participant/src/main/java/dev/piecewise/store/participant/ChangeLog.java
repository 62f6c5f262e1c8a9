package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A shard's log of what it commits, kept only while it has a subscriber: see {@link Backup}. Each
 * batch is a row of the write that it describes, so the two survive or are lost together.
 */
final class ChangeLog {
  private static final int MOST_SUBSCRIBERS = 16;

  /** A subscription ends if so much is logged without its subscriber's catching up. */
  private static final long MOST_BACKLOG_BYTES = 512L << 20;

  private final WritePipeline writePipeline;
  private final SortedMap<Long, ShardRow.Subscription> subscriptions = new TreeMap<>();

  /** The positions of the latest batches, among them all that are not yet committed. */
  private final Deque<Long> latestPositions = new ArrayDeque<>();

  private long sequence;
  private long trimmed;
  private long loggedBytes;

  /** Null unless the next write has a batch, whose number is {@code sequence}. */
  private List<ChangeBatch.Commit> open;

  /** Null unless there are recovered subscriptions, made under this origin, to {@link #resume}. */
  private LogDependency recoveredOrigin;

  private boolean timerSet;

  ChangeLog(WritePipeline writePipeline) {
    this.writePipeline = writePipeline;
  }

  /** A child reads its table again once it has its slots. */
  void forgetRecovered() {
    subscriptions.clear();
    recoveredOrigin = null;
  }

  void recover(ShardRow.ChangeLogHead head) {
    sequence = head.sequence();
    trimmed = head.trimmed();
    loggedBytes = head.loggedBytes();
    head.subscriptions().forEach(it -> subscriptions.put(it.subscriber(), it));
    recoveredOrigin = subscriptions.isEmpty() ? null : head.origin();
  }

  /** Whether commits have to be {@linkplain #append appended}. */
  boolean isOn() {
    return !subscriptions.isEmpty();
  }

  /** Called after each input while the shard serves, and so before its first vote or decision. */
  void keepTime(Context context) {
    if (recoveredOrigin != null) {
      resume(context);
    }
    if (isOn() && !timerSet) {
      timerSet = true;
      context.setTimer(LeaderTimer.CHANGE_LOG_LEASE, Backup.LEASE_TICK);
    }
  }

  void append(ChangeBatch.Commit commit) {
    openBatch();
    open.add(commit);
  }

  /** Adds the batch to a write that is about to be sent with these dependencies. */
  void beforeWrite(Collection<LogDependency> dependencies) {
    if (!isOn() || recoveredOrigin != null || (open == null && dependencies.isEmpty())) {
      return;
    }
    openBatch();
    var row =
        new ShardRow.LoggedChanges(
            new ChangeBatch(sequence, latestPositions.getLast(), List.copyOf(dependencies), open));
    open = null;
    writePipeline.put(RowKeys.changeBatch(sequence), row);
    loggedBytes += row.approximateBytes();
    if (subscriptions
        .values()
        .removeIf(it -> loggedBytes - it.caughtUpAtBytes() > MOST_BACKLOG_BYTES)) {
      trim();
    }
    logHead();
  }

  /** Does nothing if it is subscribed already, or if there is no room. */
  void subscribe(long subscriber, int leaseTicks) {
    if (subscriptions.containsKey(subscriber) || subscriptions.size() >= MOST_SUBSCRIBERS) {
      return;
    }
    if (!isOn()) {
      // The gap stands for what was not logged, in case this is a late copy of an old request.
      trimmed = ++sequence;
    }
    subscriptions.put(
        subscriber, new ShardRow.Subscription(subscriber, sequence, leaseTicks, 0, loggedBytes));
    logHead();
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
    forgetCommittedPositions();
    return sequence - latestPositions.size();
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
    trim();
  }

  private void resume(Context context) {
    LogDependency origin = recoveredOrigin;
    recoveredOrigin = null;
    if (origin.shard() != writePipeline.recoveryPoint().shard()) {
      context.mark("inherited a subscription");
      trimmed = sequence;
      subscriptions.replaceAll((_, it) -> it.acknowledging(sequence));
      openBatch();
      writePipeline.positionAndDependencies().stream()
          .filter(it -> it.shard() == origin.shard())
          .forEach(writePipeline::dependOn);
    } else if (!origin.equals(writePipeline.recoveryPoint())) {
      context.mark("ended subscriptions at a recovery point");
      endSubscriptions();
    }
  }

  /** The head changes at once, since a split may hand it to a child before the write is sent. */
  private void openBatch() {
    if (open == null) {
      open = new ArrayList<>();
      sequence++;
      logHead();
      forgetCommittedPositions();
      latestPositions.add(writePipeline.position().position());
    }
  }

  private void forgetCommittedPositions() {
    long committed = writePipeline.committedPosition().position();
    while (!latestPositions.isEmpty() && latestPositions.getFirst() <= committed) {
      latestPositions.removeFirst();
    }
  }

  private void trim() {
    long needless =
        subscriptions.values().stream()
            .mapToLong(ShardRow.Subscription::acknowledged)
            .min()
            .orElse(sequence);
    if (!isOn()) {
      open = null;
      latestPositions.clear();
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
            List.copyOf(subscriptions.values())));
  }
}
