package dev.piecewise.store.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Puts out the entries of each stream whose head a {@link PageMerger} has brought up to the cut.
 * The newest are those that the change logs have, and the others come from the pages.
 *
 * <p>A part from beyond the cut may have been applied after commits that the backup lacks. So every
 * logged entry is numbered anew, down from its head, and such a part's entries get the balances
 * that the merged writes leave. Those parts are few, and only they are held in memory. Each entry
 * also keeps the stamp that its shard gave it, by which the feed's trims go.
 */
final class EntryMerger {
  /** A stream whose entries from {@code below} on have been dealt with. */
  private record Open(StreamHead head, long below) {}

  /** {@code id} is the one that the shard gave. */
  private record LateName(Bytes stream, EntryId id) {}

  private record LateEntry(RowChange change, EntryId id) {}

  private final Iterator<Backup.EntryRow> paged;
  private final BiConsumer<Bytes, Backup.Content> output;

  /** The streams of the latest head's cursor. */
  private final Map<Bytes, Open> streams = new HashMap<>();

  private final List<LateEntry> lateEntries = new ArrayList<>();
  private final Map<LateName, Long> lateBalances = new HashMap<>();

  private long cursor = -1;

  /** Null if there are no more. */
  private Backup.EntryRow nextPaged;

  EntryMerger(Iterator<Backup.EntryRow> paged, BiConsumer<Bytes, Backup.Content> output) {
    this.paged = paged;
    this.output = output;
    nextPaged = paged.hasNext() ? paged.next() : null;
  }

  /** Takes the heads in the order of their cursors. */
  void takeHead(long headCursor, Bytes stream, StreamHead head) {
    if (headCursor != cursor) {
      putOutPaged();
      cursor = headCursor;
    }
    streams.put(stream, new Open(head, head.next()));
  }

  /** Takes a stream's logged entries after its head, newest first. */
  void takeLogged(RowChange change) {
    Open stream = streams.get(change.name());
    if (stream == null || stream.below() <= stream.head().first()) {
      return;
    }
    StreamEntry.Stamp stamp = change.stamp().orElseThrow();
    var id = new EntryId(stamp.id().millis(), stream.below() - 1);
    streams.put(change.name(), new Open(stream.head(), id.number()));
    if (change.role() == RowChange.Role.LATE_ENTRY) {
      lateEntries.add(new LateEntry(change, id));
    } else {
      putOut(change, id, stamp.balance());
    }
  }

  void takeLateBalance(RowChange change, Optional<Backup.Content> balance) {
    lateBalances.put(
        lateNameOf(change), OpEvaluator.number(RowChange.cellOf(balance)).orElseThrow());
  }

  void finish() {
    putOutPaged();
    lateEntries.forEach(
        it -> putOut(it.change(), it.id(), Optional.of(lateBalances.get(lateNameOf(it.change())))));
  }

  private void putOutPaged() {
    while (nextPaged != null && nextPaged.cursor() <= cursor) {
      Open stream = streams.get(nextPaged.stream());
      long number = nextPaged.entry().number();
      if (stream != null
          && nextPaged.created() == stream.head().created()
          && number >= stream.head().first()
          && number < stream.below()) {
        output.accept(nextPaged.stream(), new Backup.Entry(nextPaged.entry()));
      }
      nextPaged = paged.hasNext() ? paged.next() : null;
    }
    streams.clear();
  }

  private void putOut(RowChange change, EntryId id, Optional<Long> balance) {
    StreamEntry entry = StreamEntry.of(change.addition(), new StreamEntry.Stamp(id, balance));
    output.accept(change.name(), new Backup.Entry(entry, change.stamp().orElseThrow()));
  }

  private static LateName lateNameOf(RowChange change) {
    return new LateName(change.addition().key(), change.stamp().orElseThrow().id());
  }
}
