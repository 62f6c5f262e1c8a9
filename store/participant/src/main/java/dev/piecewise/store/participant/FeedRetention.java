package dev.piecewise.store.participant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Which batches a {@link ChangeLog} keeps for the feed. It knows no reader, so none can make it
 * keep more. The log is cut into segments, by age or by size, and the oldest goes once the later
 * ones span the whole time, or all of the bytes.
 *
 * @param ticks how long a batch is kept, and how long the feed lasts without a read
 * @param keptAfter the batches up to this one are not needed
 * @param segments for each, the sequence before its first batch. That is there twice if the segment
 *     before it was ended by its size, and not by its age
 * @param segmentTicks the age of the last
 * @param segmentFromBytes the log's {@code loggedBytes} when that began
 * @param lapsesAtBytes the {@code loggedBytes} at which it ends, unless it has been read by then.
 *     While a reader keeps it on, {@link #JUST_READ} less the ticks since the last read
 */
public record FeedRetention(
    int ticks,
    int idleTicks,
    long keptAfter,
    List<Long> segments,
    int segmentTicks,
    long segmentFromBytes,
    long lapsesAtBytes) {
  /** Besides the one that is being written. */
  private static final int WHOLE_SEGMENTS = 4;

  private static final long SEGMENT_BYTES = 1L << 30;
  private static final long UNREAD_BYTES = 16L << 20;
  private static final long JUST_READ = Long.MAX_VALUE;

  public FeedRetention {
    segments = List.copyOf(segments);
  }

  static FeedRetention after(long sequence) {
    return new FeedRetention(0, 0, sequence, List.of(), 0, 0, 0);
  }

  /**
   * A backup only gives a reader the chance to come, so that backups alone cost next to nothing.
   */
  FeedRetention renewed(int forTicks, boolean byReader, long loggedBytes) {
    long limit = byReader ? JUST_READ : Math.max(lapsesAtBytes, loggedBytes + UNREAD_BYTES);
    return new FeedRetention(
        forTicks, 0, keptAfter, segments, segmentTicks, segmentFromBytes, limit);
  }

  /** For a child, whose log begins after this batch. */
  FeedRetention inheritedAfter(long sequence, long loggedBytes) {
    return new FeedRetention(
        ticks, idleTicks, sequence, List.of(sequence), 0, loggedBytes, lapsesAtBytes);
  }

  FeedRetention older(long loggedBytes) {
    long unreadTicks = JUST_READ - lapsesAtBytes;
    long limit =
        unreadTicks < ticks
            ? lapsesAtBytes - 1
            : Math.min(lapsesAtBytes, loggedBytes + UNREAD_BYTES);
    return new FeedRetention(
        ticks,
        idleTicks + 1,
        keptAfter,
        segments,
        Math.min(segmentTicks, ticks) + 1,
        segmentFromBytes,
        limit);
  }

  boolean hasLapsed(long loggedBytes) {
    return idleTicks > ticks || loggedBytes > lapsesAtBytes;
  }

  /** A quiet shard begins none, so that a cursor which has missed nothing stays good. */
  boolean needsSegment(long loggedBytes) {
    long bytes = loggedBytes - segmentFromBytes;
    return bytes >= SEGMENT_BYTES
        || (bytes > 0 && segmentTicks >= Math.ceilDiv(ticks, WHOLE_SEGMENTS));
  }

  FeedRetention withSegment(long after, long loggedBytes) {
    var next = new ArrayList<>(segments);
    next.add(after);
    if (!segments.isEmpty() && loggedBytes - segmentFromBytes >= SEGMENT_BYTES) {
      next.add(after);
    }
    long first = startOfLast(WHOLE_SEGMENTS, next);
    boolean drops = next.removeIf(start -> start < first);
    return new FeedRetention(
        ticks, idleTicks, drops ? first : keptAfter, next, 0, loggedBytes, lapsesAtBytes);
  }

  /** Where a new reader begins: not in the segment that is about to go. */
  long oldest() {
    return startOfLast(WHOLE_SEGMENTS - 1, segments);
  }

  /** The latest start since which so many segments have ended by age, or so many by size. */
  private static long startOfLast(int count, List<Long> segments) {
    List<Long> starts = segments.stream().distinct().toList();
    int index = starts.size() - 1;
    for (int byAge = 0, bySize = 0; index > 0 && Math.max(byAge, bySize) < count; index--) {
      if (Collections.frequency(segments, starts.get(index)) > 1) {
        bySize++;
      } else {
        byAge++;
      }
    }
    return starts.get(index);
  }
}
