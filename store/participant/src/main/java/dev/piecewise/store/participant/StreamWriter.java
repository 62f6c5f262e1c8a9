package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.ops.Streams;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Keeps the rows of streams' entries in step with their heads, in the write that changes those.
 *
 * <p>An entry gets its place only when its commit is applied, so a leader that loses that write
 * leaves its successor to choose another. No {@link EntryReader} shows it until it is durable.
 */
final class StreamWriter {
  private final RowCache rowCache;
  private final WritePipeline writePipeline;

  /**
   * More entries go as a range. Each such range slows the table's reads until it is merged away, so
   * a trim of every account must not leave one for each.
   */
  private final int mostDeletedSingly;

  StreamWriter(RowCache rowCache, WritePipeline writePipeline, int mostDeletedSingly) {
    this.rowCache = rowCache;
    this.writePipeline = writePipeline;
    this.mostDeletedSingly = mostDeletedSingly;
  }

  /** Reads the clock only if the part adds an entry. It must come before the part's writes. */
  static List<StreamEntry.Stamp> stamp(
      PendingRequest request, Subtransaction share, Context context) {
    return Streams.entriesIn(share.ops()).isEmpty()
        ? List.of()
        : Streams.stamps(share.ops(), request::cellOf, context.clockMillis());
  }

  /** Follows the part's writes, which have counted the entries. No such part erases a stream. */
  void addEntries(PendingRequest request, Subtransaction share, List<StreamEntry.Stamp> stamps) {
    List<Op.AddEntry> ops = Streams.entriesIn(share.ops());
    for (int index = 0; index < ops.size(); index++) {
      var entry = StreamEntry.of(ops.get(index), stamps.get(index));
      CachedRow row = request.rowOf(ops.get(index).key());
      VersionedValue cell = row.cell();
      StreamHead head = cell.stream();
      writePipeline.put(
          EntryRows.of(row, head.created()).at(entry.number()), new ShardRow.Entry(entry));
      if (head.lastMillis() != entry.id().millis()) {
        VersionedValue timed = cell.holding(head.withLastMillis(entry.id().millis()));
        rowCache.put(row, new ShardRow.Data(timed.withVersion(cell.version())));
      }
    }
  }

  /**
   * Deletes the entries that a stream no longer has once its row holds {@code next}. A range begins
   * at 0, since a split that was resumed may have left its child the rows of an earlier one.
   */
  void deleteEntries(CachedRow stream, VersionedValue next) {
    StreamHead head = stream.cell().stream();
    long keptFrom = next.isStream() ? next.stream().first() : head.next();
    if (keptFrom == head.first()) {
      return;
    }
    var rows = EntryRows.of(stream, head.created());
    if (keptFrom - head.first() > mostDeletedSingly) {
      writePipeline.deleteRange(rows.at(0), RowKeys.after(rows.at(keptFrom - 1)));
    } else {
      LongStream.range(head.first(), keptFrom).mapToObj(rows::at).forEach(writePipeline::delete);
    }
  }
}
