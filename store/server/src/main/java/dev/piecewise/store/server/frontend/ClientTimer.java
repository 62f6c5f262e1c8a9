package dev.piecewise.store.server.frontend;

import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ParsedRequest;
import dev.piecewise.store.server.connection.ConnectionSettings;

/**
 * The timer on which a client's library sends a pipeline again, writes and all. The node refuses
 * the rest of a pipeline rather than let it fire. A bulk load looks the same and must not be
 * refused, so this goes by the {@link ClientLibrary}.
 */
final class ClientTimer {
  private static final long PIPELINE_MILLIS = ConnectionSettings.STANDARD.backlogMillis();

  /** A blocked write goes on once so much is read, with Linux's largest default buffers. */
  private static final long UNBLOCKING_BYTES = 4 << 20;

  private final ClientLibrary library;
  private boolean hasWritten;

  /** What must still be parsed before the client's write surely goes on, and since when. */
  private long blockingBytes;

  private long blockedSinceMillis;

  ClientTimer(ClientLibrary library) {
    this.library = library;
  }

  void note(ParsedRequest request) {
    hasWritten = hasWritten || (request instanceof Call call && call.isPlainWrite());
  }

  /** Whether the client must not be left blocked in its write. */
  boolean exists() {
    return library.timeout() != ClientLibrary.Timeout.NONE;
  }

  /** Whether even its refusals must not be slowed. */
  boolean needsAllRepliesSoon() {
    return library.timeout() == ClientLibrary.Timeout.WHOLE_PIPELINE && hasWritten;
  }

  /** There is no room to read on. */
  void noteBlocked(long nowMillis) {
    if (blockingBytes == 0) {
      blockingBytes = UNBLOCKING_BYTES;
      blockedSinceMillis = nowMillis;
    }
  }

  void noteParsed(long bytes, long unparsedBytes) {
    blockingBytes = Math.clamp(blockingBytes - bytes, 0, unparsedBytes);
  }

  /** Whether the client has been blocked for so long that all its calls must make way. */
  boolean takeNeedToRefuse(long nowMillis) {
    boolean isStuck =
        hasWritten && blockingBytes > 0 && nowMillis - blockedSinceMillis > PIPELINE_MILLIS;
    blockingBytes = isStuck ? 0 : blockingBytes;
    return isStuck;
  }

  /** When calls that arrived at this time are withdrawn, if the rest takes so long to refuse. */
  long dueMillis(long arrivedMillis, long refusalMillis) {
    return library.timeout() == ClientLibrary.Timeout.WHOLE_PIPELINE
        ? arrivedMillis + PIPELINE_MILLIS - refusalMillis
        : Store.Request.NO_DEADLINE;
  }
}
