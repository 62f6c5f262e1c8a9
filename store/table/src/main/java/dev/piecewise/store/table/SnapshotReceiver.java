package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.table.Table;

/** A copy of another replica's rows that is under way, in key order. */
final class SnapshotReceiver {
  /** Reminds that the chunk which was asked for has not come. */
  record Overdue() {}

  /** Reminds that the next burst of chunks may begin. */
  record BurstDue() {}

  /** How far a copy had come when it was given up. It holds until the table next changes. */
  record Progress(Bytes next, long position, long stamp, long exactFrom) {}

  private final TableSettings settings;
  private final int source;
  private final long atLeast;

  /** The rows below this key have been replaced. */
  private Bytes next = Bytes.EMPTY;

  /**
   * The least position of any chunk so far. The source may restart, so it need not be the first.
   */
  private long position = Long.MAX_VALUE;

  /** The stamp of the command at that position. */
  private long stamp;

  /** The latest position of any row so far. */
  private long exactFrom;

  private int attempts;

  /** The size of the chunks of this burst. While that is at the limit, no chunk is asked for. */
  private long burstBytes;

  private boolean burstDue = true;

  SnapshotReceiver(TableSettings settings, int source, long atLeast) {
    this.settings = settings;
    this.source = source;
    this.atLeast = atLeast;
  }

  boolean isHopeless() {
    return attempts == settings.chunkAttempts();
  }

  void ask(Context context) {
    attempts++;
    var chunkRequest = new SnapshotTransfer.ChunkRequest(context.self().node(), next, atLeast);
    context.send(context.self(SnapshotTransfer.PEER).on(source), chunkRequest);
    context.setTimer(new Overdue(), settings.chunkTimeout());
  }

  /**
   * Stores a chunk if it is the next one, and says whether the copy is then complete. It does not
   * matter who cut the chunk, or for which copy, so long as it is recent enough.
   */
  boolean take(SnapshotTransfer.Chunk chunk, StoredTable table, Context context) {
    if (!chunk.from().equals(next) || chunk.position() < atLeast) {
      return false;
    }
    if (!keepReplacedRows(chunk, table, context)) {
      return false;
    }
    next = chunk.to();
    position = Math.min(position, chunk.position());
    attempts = 0;
    table.replaceRange(chunk, context.disk());
    stamp = chunk.position() == position ? chunk.stamp() : stamp;
    exactFrom = Math.max(exactFrom, chunk.exactFrom());
    if (!next.equals(Table.END)) {
      burstBytes += chunk.sizeBytes();
      askOrWait(context);
      return false;
    }
    Require.that(position >= atLeast, "a finished copy is as recent as the log asked");
    context.cancel(new Overdue());
    table.skipTo(position, stamp, exactFrom, context.disk());
    return true;
  }

  /** Returns whether all are kept. If not, the chunk is asked for again, which paces the work. */
  private boolean keepReplacedRows(
      SnapshotTransfer.Chunk chunk, StoredTable table, Context context) {
    if (table.hasRowsToKeepBefore(chunk)) {
      burstBytes += table.keepRows(context.disk());
    }
    if (table.hasRowsToKeepBefore(chunk)) {
      attempts = 0;
      askOrWait(context);
      return false;
    }
    return true;
  }

  /** Null if no chunk has come. */
  Progress progress() {
    return next.equals(Bytes.EMPTY) ? null : new Progress(next, position, stamp, exactFrom);
  }

  /** Keeps the chunks of an earlier copy, if this one would take every one of them. */
  void resume(Progress earlier, Context context) {
    if (earlier != null && earlier.position() >= atLeast) {
      context.mark("table copy resumed");
      next = earlier.next();
      position = earlier.position();
      stamp = earlier.stamp();
      exactFrom = earlier.exactFrom();
    }
  }

  void onBurstDue(Context context) {
    burstDue = true;
    if (burstBytes >= settings.burstBytes()) {
      askOrWait(context);
    }
  }

  private void askOrWait(Context context) {
    if (context.disk().isBacklogged()) {
      context.mark("table copy waits for its disk");
      burstBytes = settings.burstBytes();
      burstDue = false;
      context.setTimer(new BurstDue(), settings.burstInterval());
    }
    if (burstBytes >= settings.burstBytes()) {
      if (!burstDue) {
        context.mark("table copy throttled");
        context.cancel(new Overdue());
        return;
      }
      burstBytes = 0;
      burstDue = false;
      context.setTimer(new BurstDue(), settings.burstInterval());
    }
    ask(context);
  }
}
