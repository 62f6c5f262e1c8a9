package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Context;
import dev.piecewise.store.server.command.Call;
import java.util.Deque;

/**
 * How many slots a {@link Batch} may span. A batch across shards locks all its keys until it
 * commits, so on hot keys it slows everyone, which makes backlogs and batches grow in turn. To
 * break that circle the limit halves when a batch is slow, and creeps up while it is what holds a
 * pipeline back.
 */
final class Breadth {
  /** The reminder that the batch under way is slow. */
  record Slow() {}

  private static final int SLOT = 16;

  private final ConnectionSettings settings;

  /** In sixteenths of a slot, so that a small limit grows at the same slow rate as a large one. */
  private int limit;

  /** The slots of the batch that is being timed, or 0 if none is. */
  private int timed;

  Breadth(ConnectionSettings settings) {
    this.settings = settings;
    this.limit = SLOT * settings.firstBatchSlots();
  }

  /** Makes the next batch, and times it. A short pipeline gains too little to be worth locks. */
  Batch begin(Call.Data first, Deque<Call> waiting, Context context) {
    if (1 + waiting.size() < settings.longPipeline()) {
      return new Batch(first, waiting, 1, settings);
    }
    var batch = new Batch(first, waiting, limit / SLOT, settings);
    timed = batch.slots();
    context.setTimer(new Slow(), settings.slowBatch());
    return batch;
  }

  void batchIsSlow(Context context) {
    context.mark("slow batch");
    limit = SLOT * Math.max(1, timed / 2);
    timed = 0;
  }

  void answered(Context context) {
    if (timed == limit / SLOT) {
      limit = Math.min(SLOT * settings.batchOps(), limit + limit / 16);
    }
    if (timed > 0) {
      timed = 0;
      context.cancel(new Slow());
    }
  }
}
