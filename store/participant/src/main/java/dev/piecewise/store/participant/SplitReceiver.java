package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.Optional;

/**
 * A child's side of a split. It logs each chunk with its label, and looks into none of them. After
 * the last, its table is like that of any shard whose leader has just died.
 */
final class SplitReceiver {
  /** Beyond any that is sent. */
  private static final long UNKNOWN_CHUNK = Long.MAX_VALUE / 2;

  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final ShardAdmission shardAdmission;
  private SplitTransfer.ChunkId taken = SplitTransfer.ChunkId.NONE;

  SplitReceiver(
      WritePipeline writePipeline, SlotOwnership slotOwnership, ShardAdmission shardAdmission) {
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.shardAdmission = shardAdmission;
  }

  void recover(ShardRow.LastReceivedChunk stored) {
    taken = stored.taken();
  }

  long epoch() {
    return taken.epoch();
  }

  /** A torn table may lack rows of the chunks that it has logged, so no copy can go on from it. */
  void onTorn() {
    taken = new SplitTransfer.ChunkId(taken.epoch(), taken.copy(), UNKNOWN_CHUNK, 0);
    writePipeline.put(RowKeys.INHERITANCE, new ShardRow.LastReceivedChunk(taken));
  }

  /** Only a confirmed leader can tell: a deposed one may not know of the latest chunks. */
  void check(SplitTransfer.CheckPosition check) {
    SplitTransfer.ChunkId chunkId = check.label();
    if (!chunkId.equals(taken) && !isDue(chunkId)) {
      writePipeline.sendOnceConfirmed(
          check.parent(), new SplitTransfer.Mismatch(chunkId, taken, slotOwnership.firstSlots()));
    }
  }

  void resume(SplitTransfer.Resume resume, Context context) {
    SplitTransfer.SplitChunk first = resume.first();
    if (!isDue(first.label())) {
      take(first, context);
    } else if (resume.after().contains(taken)) {
      context.mark("kept an earlier copy");
      // The chunk itself deletes all that has to go.
      taken = SplitTransfer.ChunkId.NONE;
      take(first, context);
    } else if (shardAdmission.hasRoomToResolve()) {
      writePipeline.sendOnceConfirmed(
          first.parent(), new SplitTransfer.Mismatch(first.label(), taken, Optional.empty()));
    }
  }

  /** Returns whether the table is about to own slots, so that the leader must recover from it. */
  boolean take(SplitTransfer.SplitChunk splitChunk, Context context) {
    SplitTransfer.ChunkId chunkId = splitChunk.label();
    boolean due = isDue(chunkId);
    if (due) {
      if (chunkId.chunk() == 0 && !taken.equals(SplitTransfer.ChunkId.NONE)) {
        context.mark("dropped an earlier copy");
        RowKeys.inheritedWith(SlotRange.ALL)
            .forEach(rows -> writePipeline.deleteRange(rows.from(), rows.to()));
      }
      taken = chunkId;
      splitChunk.changes().forEach(writePipeline::change);
      writePipeline.put(RowKeys.INHERITANCE, new ShardRow.LastReceivedChunk(taken));
    }
    if (chunkId.equals(taken) && shardAdmission.hasRoomToResolve()) {
      writePipeline.sendOnceDurable(
          splitChunk.parent(),
          new SplitTransfer.ChunkAck(chunkId, context.self().node(), writePipeline.position()));
    }
    if (due) {
      // Rows of a range that was just deleted must not join that write.
      writePipeline.flush(context);
    }
    return due && splitChunk.last();
  }

  private boolean isDue(SplitTransfer.ChunkId chunkId) {
    boolean beginsCopy = chunkId.chunk() == 0 && chunkId.compareTo(taken) > 0;
    return !slotOwnership.ownsAny() && (beginsCopy || chunkId.equals(taken.next()));
  }
}
