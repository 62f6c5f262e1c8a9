package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.participant.ShardRow.CommittedPart;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Gathers the records of a {@link CommitHistory} into rows. Those that never expire stay apart. */
final class HistoryRows {
  private static final int MOST_PARTS_IN_A_ROW = 64;

  private final List<CommittedPart> dated = new ArrayList<>();
  private final List<CommittedPart> undated = new ArrayList<>();

  void add(CommittedPart part, BiConsumer<Bytes, ShardRow> rows) {
    List<CommittedPart> open = TransactionIds.isDated(part.id()) ? dated : undated;
    open.add(part);
    if (open.size() == MOST_PARTS_IN_A_ROW) {
      flush(open, rows);
    }
  }

  void flush(BiConsumer<Bytes, ShardRow> rows) {
    flush(dated, rows);
    flush(undated, rows);
  }

  private static void flush(List<CommittedPart> open, BiConsumer<Bytes, ShardRow> rows) {
    if (open.isEmpty()) {
      return;
    }
    long latest = 0;
    for (CommittedPart part : open) {
      latest = Math.max(latest, TransactionIds.deadlineOf(part.id()));
    }
    rows.accept(
        RowKeys.history(latest, open.getFirst().attempt()), new ShardRow.CommittedParts(open));
    open.clear();
  }
}
