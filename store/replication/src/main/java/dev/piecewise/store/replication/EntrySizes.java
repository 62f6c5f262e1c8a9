package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.util.List;
import java.util.TreeMap;

/**
 * How many bytes any part of a log holds, without reading it. The sizes that commands state are
 * added up in spans. A span is stored with the entry that fills it, so a large command ends one.
 * The unfinished span is not counted, and a restart forgets it.
 */
final class EntrySizes {
  private static final int SPAN_BYTES = 64 << 10;
  private static final Bytes SPANS = Bytes.of("s");

  /** By the last index of each span, the bytes of that span and all before it. */
  private final TreeMap<Long, Long> totals = new TreeMap<>();

  /** The total before the first of those spans. */
  private long forgottenBytes;

  private long unfinishedBytes;

  /** The end and the total of the last span. Nearly every question is about entries after it. */
  private long lastEnd;

  private long lastTotal;

  EntrySizes(Disk disk) {
    for (var row : disk.scan(key(0), key(Long.MAX_VALUE), Integer.MAX_VALUE)) {
      long index = row.key().longAt(SPANS.length());
      addSpan(index, (Long) row.value());
    }
  }

  /** The size of the entries after one index, up to and including another. */
  long between(long after, long upTo) {
    return (upTo - after) * RaftEntry.SMALL_BYTES + totalAt(upTo) - totalAt(after);
  }

  /** The lowest index, from {@code least} on, after which the entries up to an end fit a size. */
  long startOfLast(long bytes, long least, long end) {
    if (least >= end || between(least, end) <= bytes) {
      return least;
    }
    long tooLow = least;
    long fits = end;
    while (fits - tooLow > 1) {
      long middle = (tooLow + fits) >>> 1;
      if (between(middle, end) <= bytes) {
        fits = middle;
      } else {
        tooLow = middle;
      }
    }
    return fits;
  }

  void append(long index, RaftEntry raftEntry, List<Disk.Change> changes) {
    unfinishedBytes += raftEntry.sizeBytes() - RaftEntry.SMALL_BYTES;
    if (unfinishedBytes >= SPAN_BYTES) {
      addSpan(index, unfinishedBytes);
      changes.add(new Disk.Put(key(index), unfinishedBytes));
      unfinishedBytes = 0;
    }
  }

  void dropAfter(long index, List<Disk.Change> changes) {
    if (totals.higherKey(index) != null) {
      totals.tailMap(index, false).clear();
      noteLastSpan();
      changes.add(new Disk.DeleteRange(key(index + 1), key(Long.MAX_VALUE)));
    }
  }

  void dropUpTo(long index, List<Disk.Change> changes) {
    if (totals.floorKey(index) != null) {
      forgottenBytes = totalAt(index);
      totals.headMap(index, true).clear();
      noteLastSpan();
      changes.add(new Disk.DeleteRange(key(0), key(index + 1)));
    }
  }

  static Disk.Change erasure() {
    return new Disk.DeleteRange(key(0), key(Long.MAX_VALUE));
  }

  private void addSpan(long end, long bytes) {
    totals.put(end, totalAt(end) + bytes);
    noteLastSpan();
  }

  private void noteLastSpan() {
    lastEnd = totals.isEmpty() ? 0 : totals.lastKey();
    lastTotal = totals.getOrDefault(lastEnd, forgottenBytes);
  }

  private long totalAt(long index) {
    if (index >= lastEnd) {
      return lastTotal;
    }
    var span = totals.floorEntry(index);
    return span == null ? forgottenBytes : span.getValue();
  }

  private static Bytes key(long index) {
    return SPANS.concat(Bytes.ofLong(index));
  }
}
