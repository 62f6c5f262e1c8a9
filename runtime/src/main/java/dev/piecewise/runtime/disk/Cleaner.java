package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.Semaphore;

/**
 * Keeps the shared log within about twice its live rows. It writes what still lives in the oldest
 * segment again at the end, so that an idle machine pins nothing, and then retires the segment.
 *
 * <p>Going strictly oldest first means that a deletion never has to be carried forward: all that it
 * could hide is gone before it is.
 */
final class Cleaner {
  private static final int SLACK_SEGMENTS = 4;

  /** Moved between syncs, so that the machines' own syncs are not held up for long. */
  private static final int STRIDE_BYTES = 256 << 10;

  private final Segments segments;
  private final Collection<LogIndex> indexes;
  private final long slackBytes;
  private final long firstSequence;
  private final Semaphore nudges = new Semaphore(1);
  private volatile boolean closing;

  Cleaner(Segments segments, Collection<LogIndex> indexes, long segmentBytes) {
    this.segments = segments;
    this.indexes = indexes;
    this.firstSequence = segments.newest().sequence();
    this.slackBytes = SLACK_SEGMENTS * segmentBytes;
  }

  /** Asks for another look at the log's size. */
  void nudge() {
    nudges.release();
  }

  /** Makes {@link #run} return. */
  void finish() {
    closing = true;
    nudge();
  }

  void run(GroupCommit log) throws IOException, InterruptedException {
    while (!closing) {
      nudges.acquire();
      nudges.drainPermits();
      // The newest is still being written, and stopping there also ends every pass.
      long newest = segments.newest().sequence();
      while (!closing && segments.oldest().sequence() < newest && isWasteful()) {
        Segment oldest = segments.oldest();
        evacuate(oldest, log);
        log.needOnlyFrom(oldest.sequence() + 1);
        awaitSync(log);
        segments.retireOldest();
      }
      // A log that has yet to fill a segment is too quiet to need it.
      if (!closing && newest > firstSequence) {
        segments.preallocateNext();
      }
    }
  }

  private boolean isWasteful() {
    long liveBytes = indexes.stream().mapToLong(LogIndex::liveBytes).sum();
    return segments.totalBytes() > 2 * liveBytes + slackBytes;
  }

  private void evacuate(Segment segment, GroupCommit log) throws InterruptedException {
    long unsyncedBytes = 0;
    for (LogIndex index : indexes) {
      for (LogIndex.Row row : index.rowsIn(segment)) {
        byte[] value = row.location().read();
        Edits edits = index.newEdits();
        edits.put(row.key(), value, value.length);
        synchronized (index) {
          if (row.location().equals(index.get(row.key()))) {
            edits.commit(log, index);
          }
        }
        unsyncedBytes += value.length;
        if (unsyncedBytes >= STRIDE_BYTES) {
          awaitSync(log);
          unsyncedBytes = 0;
        }
      }
    }
  }

  private static void awaitSync(GroupCommit log) throws InterruptedException {
    var done = new Semaphore(0);
    log.sync(done::release);
    done.acquire();
  }
}
