package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Trial;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;

/**
 * The shared log's writer. While one block is being synced the next fills up, so the busier the
 * node, the more each sync carries.
 *
 * <p>A busy log also leaves time between its syncs. A sync costs the processor and the device much
 * the same whatever it carries, and logs that sync as often as they can make each other's syncs
 * slow.
 *
 * <p>An idle log on a slow disk waits a moment before it syncs. The leaders of one transaction's
 * shards all begin at once, and each one's entry would just miss the sync of the others. See
 * journal/one-sync-for-two-leaders.md.
 */
final class GroupCommit {
  private static final int BUFFER_BYTES = 2 << 20;

  /** A block this large is written even if nobody waits for it. */
  private static final int EAGER_BYTES = 1 << 20;

  private static final int CONGESTED_BYTES = 64 << 20;

  /**
   * Damage to the very last block looks like a torn write. So after this much quiet, an empty block
   * is written to vouch for it.
   */
  private static final long VOUCH_AFTER_MILLIS = 200;

  /** After a block, the next waits so long for each write in it, so a lone client hardly waits. */
  private static final long SPACING_NANOS_PER_WRITE = 100_000;

  private static final long LONGEST_SPACING_NANOS = 2_000_000;

  /** The moment for which an idle log waits: this share of its last sync, within these bounds. */
  private static final int GATHERINGS_IN_A_SYNC = 4;

  private static final long SHORTEST_GATHERING_NANOS = 250_000;
  private static final long LONGEST_GATHERING_NANOS = 1_000_000;

  /** Where some bytes were put. */
  record Place(LogBlock block, int offset) {}

  private record Batch(
      LogBlock block, int writes, long oldestNeeded, boolean recordsEnd, List<Runnable> waiters) {}

  private final SegmentFiles segmentFiles;
  private final Duration syncDelay;
  private final LongConsumer onSync;
  private final Runnable onNewSegment;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition wanted = lock.newCondition();

  // Guarded by the lock.
  private LogBlock open = new LogBlock(new byte[BUFFER_BYTES]);
  private List<Runnable> waiters = new ArrayList<>();
  private int writes;
  private long oldestNeeded;
  private boolean recordsEnd;
  private boolean closing;
  private volatile boolean congested;
  private volatile LongConsumer onBlockSynced = _ -> {};

  // The writing thread's own.
  private byte[] spareBuffer = new byte[BUFFER_BYTES];
  private long oldestWritten = -1;
  private boolean vouched = true;
  private long syncNanos;

  GroupCommit(
      SegmentFiles segmentFiles, Duration syncDelay, LongConsumer onSync, Runnable onNewSegment) {
    this.onSync = onSync;
    this.segmentFiles = segmentFiles;
    this.syncDelay = syncDelay;
    this.onNewSegment = onNewSegment;
    this.oldestNeeded = segmentFiles.oldest().sequence();
  }

  /**
   * Adds bytes that a crash keeps whole or not at all, and only with their owner's earlier ones.
   */
  Place append(byte[] bytes, int length) {
    lock.lock();
    try {
      var place = new Place(open, open.append(bytes, 0, length));
      writes++;
      if (open.payloadBytes() >= EAGER_BYTES) {
        congested = open.payloadBytes() >= CONGESTED_BYTES;
        wanted.signal();
      }
      return place;
    } finally {
      lock.unlock();
    }
  }

  void sync(Runnable done) {
    change(() -> waiters.add(done));
  }

  /** Has the {@link SyncedEnd} pass all that was appended so far, before any later waiter runs. */
  void recordEndAtNextSync() {
    change(() -> recordsEnd = true);
  }

  /** Later blocks say that the segments before this one are not needed. */
  void needOnlyFrom(long sequence) {
    change(() -> oldestNeeded = sequence);
  }

  /** Makes {@link #run} return once everything is durable. */
  void finish() {
    change(() -> closing = true);
  }

  void onBlockSynced(LongConsumer listener) {
    onBlockSynced = listener;
  }

  boolean isCongested() {
    return congested;
  }

  void run() throws IOException, InterruptedException {
    for (Batch batch = next(); batch != null; batch = next()) {
      long startNanos = System.nanoTime();
      boolean hasWrites = batch.block().payloadBytes() > 0;
      if (hasWrites || batch.waiters().isEmpty() || batch.oldestNeeded() != oldestWritten) {
        write(batch);
        syncNanos = System.nanoTime() - startNanos;
        onSync.accept(syncNanos);
        vouched = !hasWrites;
      }
      if (batch.recordsEnd()) {
        segmentFiles.recordEnd();
      }
      batch.waiters().forEach(Runnable::run);
      if (segmentFiles.newestIsFull()) {
        segmentFiles.extend();
        onNewSegment.run();
      }
      long spacingNanos =
          Math.min(LONGEST_SPACING_NANOS, (batch.writes() - 1) * SPACING_NANOS_PER_WRITE);
      LockSupport.parkNanos(startNanos + spacingNanos - System.nanoTime());
    }
  }

  private void write(Batch batch) throws IOException, InterruptedException {
    Segment segment = segmentFiles.newest();
    long stamp = segment.stampAt(segment.end());
    byte[] buffer = batch.block().writeTo(segment, batch.oldestNeeded());
    spareBuffer = buffer.length == BUFFER_BYTES ? buffer : new byte[BUFFER_BYTES];
    oldestWritten = batch.oldestNeeded();
    segment.force();
    onBlockSynced.accept(stamp);
    if (Trial.SYNC.on()) {
      Thread.sleep(Trial.SYNC.get());
    }
    if (syncDelay.isPositive()) {
      Thread.sleep(syncDelay);
    }
  }

  /** Waits for a reason to write. Null when there will be none. */
  private Batch next() throws InterruptedException {
    lock.lock();
    try {
      boolean wasIdle = waiters.isEmpty();
      while (waiters.isEmpty() && open.payloadBytes() < EAGER_BYTES && !closing) {
        if (vouched) {
          wanted.await();
        } else if (!wanted.await(VOUCH_AFTER_MILLIS, TimeUnit.MILLISECONDS)) {
          break;
        }
      }
      if (wasIdle && !waiters.isEmpty()) {
        gather();
      }
      boolean hasWrites = open.payloadBytes() > 0;
      if (closing && vouched && !hasWrites && waiters.isEmpty()) {
        return null;
      }
      // An empty block borrows the spare buffer, since it may not be written and give one back.
      var batch =
          new Batch(
              hasWrites ? open : new LogBlock(spareBuffer),
              writes,
              oldestNeeded,
              recordsEnd,
              waiters);
      writes = 0;
      recordsEnd = false;
      if (hasWrites) {
        open = new LogBlock(spareBuffer);
      }
      waiters = new ArrayList<>();
      congested = false;
      return batch;
    } finally {
      lock.unlock();
    }
  }

  private void gather() throws InterruptedException {
    long nanos = Math.min(LONGEST_GATHERING_NANOS, syncNanos / GATHERINGS_IN_A_SYNC);
    if (nanos >= SHORTEST_GATHERING_NANOS) {
      while (nanos > 0) {
        nanos = wanted.awaitNanos(nanos);
      }
    }
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      wanted.signal();
    } finally {
      lock.unlock();
    }
  }
}
