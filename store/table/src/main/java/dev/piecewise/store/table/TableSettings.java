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
 * @param lendFor how long after serving a chunk the log is kept from forgetting, since the copier
 *     will need every command since its copy began
 * @param lendCommands how many saved commands are kept for that at most
 */
public record TableSettings(
    long saveAfterCommands,
    long saveAfterBytes,
    Duration saveAfter,
    int chunkBytes,
    Duration chunkTimeout,
    int chunkAttempts,
    Duration lendFor,
    long lendCommands) {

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
        Duration.ofSeconds(10),
        500_000);
  }
}
