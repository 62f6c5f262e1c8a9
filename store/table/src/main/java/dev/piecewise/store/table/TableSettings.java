package dev.piecewise.store.table;

import dev.piecewise.machine.Context;
import java.time.Duration;

/**
 * How a table replica paces itself. No value here bears on safety.
 *
 * @param saveAfterCommands a sync is a flush, so it is rare: after this many commands,
 * @param saveAfterBytes or this many bytes of them,
 * @param saveAfter or between this and twice this long after the first unsaved command
 * @param chunkBytes a chunk of a copy ends with the row that takes it to this size
 * @param chunkTimeout how long to wait for a chunk before asking again
 * @param chunkAttempts how often to ask for one chunk before giving the copy up
 * @param burstBytes a copy takes chunks of about this size in all, and then waits for
 * @param burstInterval to pass since that burst began, which leaves the links and the device some
 *     room. It also waits so long whenever its disk is backlogged.
 */
public record TableSettings(
    long saveAfterCommands,
    long saveAfterBytes,
    Duration saveAfter,
    int chunkBytes,
    Duration chunkTimeout,
    int chunkAttempts,
    long burstBytes,
    Duration burstInterval) {
  static final int LEAST_CHUNK_BYTES = 8 << 10;
  private static final int GOLDEN_RATIO = 0x9e3779b9;

  public static TableSettings production() {
    return savingEvery(20_000);
  }

  /** Production settings, except for how many commands come between syncs. */
  public static TableSettings savingEvery(long commands) {
    return new TableSettings(
        commands,
        32 << 20,
        Duration.ofSeconds(30),
        512 << 10,
        Duration.ofSeconds(1),
        5,
        4 << 20,
        Duration.ofMillis(125));
  }

  /**
   * A client's request can queue behind a chunk of each replica on its node, so together they send
   * no more than a few would.
   */
  int chunkBytesAt(Context context) {
    long share = Math.max(LEAST_CHUNK_BYTES, context.evenShareOf(TableReplica.CHUNKS));
    return (int) Math.min(chunkBytes, share);
  }

  /**
   * A start has to replay the unsaved commands of all the replicas on its node. Each takes between
   * half and all of its share, or replicas that fill alike would all save at once.
   */
  long saveAfterBytesAt(Context context) {
    long share = context.evenShareOf(TableReplica.UNSAVED);
    int place = context.self().name().hashCode() + context.self().node();
    double stagger = ((place * GOLDEN_RATIO) >>> 1) / (double) Integer.MAX_VALUE;
    return Math.min(saveAfterBytes, share - (long) (stagger * (share >> 1)));
  }
}
