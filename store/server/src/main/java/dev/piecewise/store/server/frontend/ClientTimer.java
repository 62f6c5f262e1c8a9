package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ParsedRequest;
import dev.piecewise.store.server.command.SessionRequest;
import dev.piecewise.store.server.connection.ConnectionSettings;
import java.util.List;
import java.util.Locale;

/**
 * The timer on which a client's library sends a pipeline again, writes and all. The node refuses
 * the rest of a pipeline rather than let it fire. A bulk load looks the same and must not be
 * refused, so libraries are told apart by how they open a connection.
 */
final class ClientTimer {
  private static final long PIPELINE_MILLIS = ConnectionSettings.STANDARD.backlogMillis();

  /** A blocked write goes on once so much is read, with Linux's largest default buffers. */
  private static final long UNBLOCKING_BYTES = 4 << 20;

  private enum Kind {
    NONE,
    /** redis-py gives each write to its socket 5 s. */
    EACH_WRITE,
    /** Redisson and go-redis give all the replies 3 s from the end of their write. */
    WHOLE_PIPELINE
  }

  private Kind kind = Kind.NONE;
  private boolean isOpening = true;
  private boolean hasWritten;

  /** What must still be parsed before the client's write surely goes on, and since when. */
  private long blockingBytes;

  private long blockedSinceMillis;

  void note(List<Bytes> words, ParsedRequest request) {
    hasWritten = hasWritten || (request instanceof Call call && call.isPlainWrite());
    if (request instanceof Call.Local(SessionRequest.Set(var label, String name))
        && label == SessionRequest.Label.LIBRARY_NAME) {
      kind = kindOf(name.toLowerCase(Locale.ROOT));
      isOpening = false;
    } else if (isOpening) {
      isOpening =
          request instanceof Call.Local
              || request instanceof Call.Failing
              || request instanceof Call.Refused;
      if (words.size() == 1 && words.getFirst().utf8().equalsIgnoreCase("PING")) {
        // Redisson gives no name.
        kind = Kind.WHOLE_PIPELINE;
      }
    }
  }

  private static Kind kindOf(String library) {
    if (library.startsWith("go-redis") || library.startsWith("redisson")) {
      return Kind.WHOLE_PIPELINE;
    }
    return library.startsWith("redis-py") ? Kind.EACH_WRITE : Kind.NONE;
  }

  /** Whether the client must not be left blocked in its write. */
  boolean exists() {
    return kind != Kind.NONE && !isOpening;
  }

  /** Whether even its refusals must not be slowed. */
  boolean needsAllRepliesSoon() {
    return kind == Kind.WHOLE_PIPELINE && hasWritten;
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
    return kind == Kind.WHOLE_PIPELINE
        ? arrivedMillis + PIPELINE_MILLIS - refusalMillis
        : Store.Request.NO_DEADLINE;
  }
}
