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
final class LogCleaner {
  private static final int SLACK_SEGMENTS = Integer.getInteger("fp.slack", 4);
  private static final int PERCENT = Integer.getInteger("fp.percent", 200);

  /** Moved between syncs, so that the machines' own syncs are not held up for long. */
  private static final int STRIDE_BYTES = 256 << 10;

  private final SegmentFiles segmentFiles;
  private final Collection<LogIndex> indexes;
  private final long slackBytes;
  private final long firstSequence;
  private final Semaphore nudges = new Semaphore(1);
  private volatile boolean closing;

  LogCleaner(SegmentFiles segmentFiles, Collection<LogIndex> indexes, long segmentBytes) {
    this.segmentFiles = segmentFiles;
    this.indexes = indexes;
    this.firstSequence = segmentFiles.newest().sequence();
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
      long newest = segmentFiles.newest().sequence();
      while (!closing && segmentFiles.oldest().sequence() < newest && isWasteful()) {
        Segment oldest = segmentFiles.oldest();
        evacuate(oldest, log);
        log.needOnlyFrom(oldest.sequence() + 1);
        awaitSync(log);
        segmentFiles.retireOldest();
      }
      // A log that has yet to fill a segment is too quiet to need it.
      if (!closing && newest > firstSequence) {
        segmentFiles.preallocateNext();
      }
    }
  }

  private boolean isWasteful() {
    long liveBytes = indexes.stream().mapToLong(LogIndex::liveBytes).sum();
    return segmentFiles.totalBytes() > PERCENT * liveBytes / 100 + slackBytes;
  }

  private void evacuate(Segment segment, GroupCommit log) throws InterruptedException {
    long unsyncedBytes = 0;
    for (LogIndex index : indexes) {
      for (LogIndex.Row row : index.rowsIn(segment)) {
        byte[] value = row.location().read();
        LogRecordFormat logRecordFormat = index.newEdits();
        logRecordFormat.put(row.key(), value, value.length);
        synchronized (index) {
          if (row.location().equals(index.get(row.key()))) {
            logRecordFormat.commit(log, index);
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
