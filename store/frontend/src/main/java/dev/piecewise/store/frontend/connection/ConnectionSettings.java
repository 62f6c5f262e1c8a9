package dev.piecewise.store.frontend.connection;

/**
 * How much one connection does at a time.
 *
 * @param batchOps pipelined commands share a transaction up to this many operations
 * @param batchBytes and up to this many bytes of keys and values
 * @param longPipeline commands of different slots share one only if so many calls are waiting. A
 *     shorter pipeline gains too little to be worth locks
 * @param batchValues and only if they read at most so many values, which may have 1 MiB each. The
 *     store would leave a write in doubt if it had no room for what was read with it
 * @param concurrentCalls how many TXN calls and reads may be begun and not yet replied to
 * @param concurrentReads how many requests for reads may be open
 * @param replyBytes after this much of replies, the connection asks the socket for room
 * @param spareGuesses how often other clients may overturn what an EXEC guessed of its MSETNX
 *     commands, before it is refused
 * @param callMillis how long a call may be the oldest before it is withdrawn
 * @param backlogMillis how long after its arrival a call behind a failed one is withdrawn
 */
public record ConnectionSettings(
    int batchOps,
    int batchBytes,
    int longPipeline,
    int batchValues,
    int concurrentCalls,
    int concurrentReads,
    int replyBytes,
    int spareGuesses,
    long callMillis,
    long backlogMillis) {
  public static final ConnectionSettings STANDARD =
      new ConnectionSettings(1_000, 1 << 20, 8, 16, 2_048, 128, 1 << 20, 16, 1_500, 2_250);
}
