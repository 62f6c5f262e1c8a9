package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.table.Table;

/**
 * A shard's side of a move. The table does the work. This logs the move's epoch first, so that a
 * late order cannot move the shard back to replicas that have since been erased.
 */
final class MoveHandler {
  private final int shard;
  private final long leadership;
  private final WritePipeline writePipeline;
  private long epoch;

  /** The move of that epoch, or null if this leader has not been sent it. */
  private Resharding.Move move;

  /** The write that logs the epoch, or 0 once it is committed. */
  private long write;

  private boolean done;

  MoveHandler(int shard, long leadership, WritePipeline writePipeline) {
    this.shard = shard;
    this.leadership = leadership;
    this.writePipeline = writePipeline;
  }

  void recover(ShardRow.LatestMove stored) {
    epoch = stored.epoch();
  }

  /** One order is logged at a time. */
  void take(Resharding.Move order, Context context) {
    if (order.epoch() < epoch || write != 0) {
      return;
    }
    boolean repeat = move != null && order.epoch() == epoch;
    move = order;
    if (!repeat) {
      epoch = order.epoch();
      done = false;
      write = writePipeline.nextWrite();
      writePipeline.put(RowKeys.LATEST_MOVE, new ShardRow.LatestMove(epoch));
      writePipeline.flush(context);
    } else if (done) {
      report(context);
    }
  }

  void written(long number, Context context) {
    if (number == write) {
      write = 0;
      context.send(
          context.self(Table.REPLICA), new Table.ChangeMembers(leadership, move.members(), epoch));
    }
  }

  void changed(long answered, Context context) {
    if (answered == epoch) {
      context.mark("moved");
      done = true;
      report(context);
    }
  }

  /** Not through the outbox: a leader that has been moved away will commit nothing more. */
  private void report(Context context) {
    context.send(move.director(), new Resharding.Moved(shard, epoch));
  }
}
