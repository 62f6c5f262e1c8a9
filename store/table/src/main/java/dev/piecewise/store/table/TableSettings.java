package dev.piecewise.store.table;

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
 */
public record TableSettings(
    long saveAfterCommands,
    long saveAfterBytes,
    Duration saveAfter,
    int chunkBytes,
    Duration chunkTimeout,
    int chunkAttempts) {

  public static TableSettings production() {
    return savingEvery(20_000);
  }

  /** Production settings, except for how many commands come between syncs. */
  public static TableSettings savingEvery(long commands) {
    return new TableSettings(
        commands, 32 << 20, Duration.ofSeconds(30), 128 << 10, Duration.ofSeconds(1), 5);
  }
}
