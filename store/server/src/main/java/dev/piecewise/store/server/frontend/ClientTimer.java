package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ParsedRequest;
import dev.piecewise.store.server.connection.ConnectionSettings;
import java.util.List;

/**
 * The timer on which a client's library sends a pipeline again, writes and all. The node refuses
 * the rest of a pipeline rather than let it fire. A bulk load looks the same and must not be
 * refused, so this goes by the {@link ClientLibrary}.
 */
final class ClientTimer {
  private static final long PIPELINE_MILLIS = ConnectionSettings.STANDARD.backlogMillis();

  /** A blocked write goes on once so much is read, with Linux's largest default buffers. */
  private static final long UNBLOCKING_BYTES = 4 << 20;

  /** redis-py writes a pipeline in pieces of whole requests. Most but the last are larger. */
  private static final long PIECE_BYTES = 6_000;

  /** For each word of a request of up to that size. */
  private static final long MOST_FRAMING_BYTES = 10;

  /** After so long a silence, a small piece is taken to have been the last. */
  private static final long IDLE_MILLIS = 5_000;

  private final ClientLibrary library;
  private boolean hasWritten;
  private boolean hasBegunATransaction;

  /** What must still be parsed before the client's write surely goes on, and since when. */
  private long blockingBytes;

  private long blockedSinceMillis;

  /** Of the latest requests that came without the node's having caught up in between. */
  private long pieceBytes;

  private boolean hasCaughtUp;
  private long caughtUpAtMillis;

  ClientTimer(ClientLibrary library) {
    this.library = library;
  }

  void note(List<Bytes> words, ParsedRequest request) {
    pieceBytes = hasCaughtUp ? 0 : pieceBytes;
    for (Bytes word : words) {
      pieceBytes += word.length() + MOST_FRAMING_BYTES;
    }
    hasCaughtUp = false;
    hasWritten = hasWritten || (request instanceof Call call && call.isPlainWrite());
  }

  void noteTransaction() {
    hasBegunATransaction = true;
  }

  /** All that has arrived is answered. */
  void noteCaughtUp(long nowMillis) {
    caughtUpAtMillis = hasCaughtUp ? caughtUpAtMillis : nowMillis;
    hasCaughtUp = true;
  }

  /**
   * Whether a close at the wrong place could make it run writes twice, or outside their MULTI or
   * WATCH. The latter takes no resend, only a client that reconnects, so any client may.
   */
  boolean mayRepeatWrites() {
    return hasBegunATransaction || (hasWritten && library.mayResendUnseen());
  }

  /**
   * Whether a close amid a pipeline would run writes twice, and a {@link PipelineCut} prevents
   * that. Redisson would wait for its timer all the same.
   */
  boolean mustHearOfACut() {
    return library.timeout() == ClientLibrary.Timeout.EACH_WRITE && hasWritten;
  }

  /** A piece of any size may be followed by a large request of the same pipeline. */
  boolean mayBeAmidAPipeline(long nowMillis) {
    return isLikelyAmidAPipeline() || !hasCaughtUp || nowMillis - caughtUpAtMillis < IDLE_MILLIS;
  }

  boolean isLikelyAmidAPipeline() {
    return mustHearOfACut() && pieceBytes > PIECE_BYTES;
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
}
