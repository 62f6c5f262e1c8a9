package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.List;

/** Sends one chunk at a time to a child, again and again until its receipt comes. */
final class SplitChunkSender {
  private final WritePipeline writePipeline;
  private final Duration patience;
  private ShardMap.Owner child;

  /** Where the last receipt came from, unless a chunk has been overdue since. */
  private int leader = Shard.NO_LEADER;

  private SplitTransfer.ChunkId chunkId;

  /** Null once its receipt has come. */
  private SplitTransfer.Message chunk;

  SplitChunkSender(
      ShardMap.Owner child,
      SplitTransfer.ChunkId first,
      WritePipeline writePipeline,
      Duration patience) {
    this.child = child;
    this.chunkId = first;
    this.writePipeline = writePipeline;
    this.patience = patience;
  }

  ShardMap.Owner child() {
    return child;
  }

  /** The label of the chunk that is on its way, or else of the next. */
  SplitTransfer.ChunkId label() {
    return chunkId;
  }

  boolean isIdle() {
    return chunk == null;
  }

  /** Whether the child has let a chunk go overdue, and has not answered since. */
  boolean hasLostTouch() {
    return leader == Shard.NO_LEADER;
  }

  void learn(ShardMap.Owner news) {
    if (news.shard() == child.shard() && news.epoch() > child.epoch()) {
      child = news;
    }
  }

  void send(List<Disk.Change> changes, boolean last, Context context) {
    List<LogDependency> dependencies = last ? writePipeline.positionAndDependencies() : List.of();
    chunk =
        new SplitTransfer.SplitChunk(
            chunkId, changes, last, context.self(SplitTransfer.PEER), dependencies);
    post(context);
  }

  void resume(List<Disk.Change> drops, List<SplitTransfer.ChunkId> after, Context context) {
    var first =
        new SplitTransfer.SplitChunk(
            chunkId, drops, false, context.self(SplitTransfer.PEER), List.of());
    chunk = new SplitTransfer.Resume(first, after);
    post(context);
  }

  void resend(Context context) {
    leader = Shard.NO_LEADER;
    // A table that is stalled would only pile the copies up.
    if (writePipeline.isHolding(chunk)) {
      context.setTimer(LeaderTimer.RESEND_CHUNK, patience);
    } else {
      post(context);
    }
  }

  void checkPosition(Context context) {
    if (!isIdle()) {
      var check = new SplitTransfer.CheckPosition(chunkId, context.self(SplitTransfer.PEER));
      child
          .nodes()
          .forEach(
              node -> writePipeline.sendOnceDurable(SplitTransfer.at(node, child.shard()), check));
    }
  }

  /** Stops waiting for the receipt of the chunk that is on its way. */
  void abandon(Context context) {
    chunk = null;
    context.cancel(LeaderTimer.RESEND_CHUNK);
  }

  /** Returns whether this is the receipt that was awaited. */
  boolean take(SplitTransfer.ChunkAck chunkAck, Context context) {
    if (isIdle() || !chunkAck.label().equals(chunkId)) {
      return false;
    }
    chunk = null;
    chunkId = chunkId.next();
    leader = chunkAck.node();
    context.cancel(LeaderTimer.RESEND_CHUNK);
    return true;
  }

  private void post(Context context) {
    for (int node : hasLostTouch() ? child.nodes() : List.of(leader)) {
      writePipeline.sendOnceDurable(SplitTransfer.at(node, child.shard()), chunk);
    }
    context.setTimer(LeaderTimer.RESEND_CHUNK, patience);
  }
}
