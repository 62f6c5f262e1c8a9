package dev.piecewise.store.backup.feed;

import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** What has been read of one shard's change log, and not yet passed. */
final class ShardFeed {
  /** A batch, and the number of the last call that had been made when it came. */
  private record Received(ChangeBatch batch, long afterCall, int bytes) {}

  final int firstSlot;
  private final Deque<Received> queue = new ArrayDeque<>();
  private long queuedBytes;

  /** The last batch that has been passed, and how many commits of the next. */
  private long passedBatch;

  private int passedAuthor;
  private int passedCommits;

  /** How many of the next batch's dependencies are known to have been passed. */
  private int metDependencies;

  /** The last answer, but for its batches, and the call that it was to. Null before the first. */
  private Answered answered;

  /** The end of the log at the first answer. */
  private long firstEnd;

  private record Answered(long call, long position, long undecidedFrom, boolean atEnd) {}

  ShardFeed(FeedCursor.Place start) {
    firstSlot = start.firstSlot();
    passedBatch = start.batch();
    passedCommits = start.commits();
  }

  /** Only once they have all answered. */
  static FeedCursor cursorOf(List<ShardFeed> logs) {
    return FeedCursor.of(
        logs.stream().map(ShardFeed::place).toList(),
        logs.stream().mapToInt(it -> it.passedCommits > 0 ? it.batch().author() : it.passedAuthor));
  }

  /**
   * Returns the new commits, but for those before the cursor.
   *
   * @throws ForeignCursor if the answer does not go on from what has been read
   */
  List<ChangeBatch.Commit> add(
      long call, LogDependency position, Backup.FeedChanges answer, long lastCall) {
    int passed = queue.isEmpty() ? passedCommits : 0;
    if (answered == null) {
      passedBatch = answer.changes().after();
      passedAuthor = answer.changes().afterAuthor();
      firstEnd = answer.last();
    }
    int lastAuthor = queue.isEmpty() ? passedAuthor : queue.getLast().batch().author();
    if (answer.changes().afterAuthor() != lastAuthor
        || (passed > 0 && answer.changes().batches().isEmpty())) {
      throw new ForeignCursor();
    }
    answered =
        new Answered(call, position.position(), answer.undecidedFrom(), answer.changes().atEnd());
    for (ChangeBatch batch : answer.changes().batches()) {
      queue.add(
          new Received(batch, lastCall, new ShardRow.LoggedChanges(batch).approximateBytes()));
      queuedBytes += queue.getLast().bytes();
    }
    return answer.changes().batches().stream()
        .flatMap(batch -> batch.commits().stream())
        .skip(passed)
        .toList();
  }

  FeedCursor.Place place() {
    return new FeedCursor.Place(firstSlot, passedBatch, passedCommits);
  }

  long lastRead() {
    return queue.isEmpty() ? passedBatch : queue.getLast().batch().sequence();
  }

  long queuedBytes() {
    return queuedBytes;
  }

  boolean hasAnsweredAfter(long call) {
    return answered != null && answered.call() > call;
  }

  /** Whether all has been read that was committed when this call was made. */
  boolean isReadAsOf(long call) {
    return hasAnsweredAfter(call) && answered.atEnd();
  }

  boolean isReadThrough(LogDependency place) {
    return answered.position() >= place.position();
  }

  /** Whether an attempt whose vote has been read past may still have a commit that has not. */
  boolean mayYetCommit(AttemptId attempt) {
    return answered.undecidedFrom() <= attempt.stamp();
  }

  boolean hasPassedFirstEnd() {
    return answered != null && passedBatch >= firstEnd;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  ChangeBatch batch() {
    return queue.getFirst().batch();
  }

  long receivedAfterCall() {
    return queue.getFirst().afterCall();
  }

  /** The next commit, or null if the next batch has none. */
  ChangeBatch.Commit commit() {
    return passedCommits < batch().commits().size() ? batch().commits().get(passedCommits) : null;
  }

  long millis() {
    return batch().millis() + (commit() == null ? 0 : commit().delayMillis());
  }

  /** One that the next batch is not known to have passed, or null. */
  LogDependency openDependency() {
    return metDependencies < batch().dependencies().size()
        ? batch().dependencies().get(metDependencies)
        : null;
  }

  void meetDependency() {
    metDependencies++;
  }

  /** Passes the next commit, or a batch without any. */
  void pass() {
    if (++passedCommits >= batch().commits().size()) {
      passedBatch = batch().sequence();
      passedAuthor = batch().author();
      queuedBytes -= queue.removeFirst().bytes();
      passedCommits = 0;
      metDependencies = 0;
    }
  }
}
