package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Makes the {@link CommitHistory} for the ids in one file of a backup. A backup has neither their
 * attempts nor their slots, so the attempts are made up, alike on every founder.
 */
public final class RestoredHistory {
  /** Of every such attempt. No clock gives it. */
  public static final long STAMP = 0;

  private final HistoryRows open = new HistoryRows();
  private final BiConsumer<Bytes, ShardRow> rows;
  private final int file;
  private long added;

  public RestoredHistory(int file, BiConsumer<Bytes, ShardRow> rows) {
    this.file = file;
    this.rows = rows;
  }

  /** For every shard, so that a table which still has what was restored shows that it has. */
  public static void ofShard(BiConsumer<Bytes, ShardRow> rows) {
    rows.accept(RowKeys.WATERMARKS, new ShardRow.Watermarks(STAMP + 1, STAMP + 1, STAMP + 1));
  }

  /** A declined transaction has written nothing, and needs no record. */
  public void add(Bytes id, RecordedOutcome outcome) {
    if (outcome.declinedAt() == RecordedOutcome.COMMITTED || outcome.isUncertain()) {
      open.add(
          new ShardRow.CommittedPart(new AttemptId(STAMP, file, added++), id, List.of()), rows);
    }
  }

  public void finish() {
    open.flush(rows);
  }
}
