package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ParsedRequest;
import java.util.List;

/**
 * The timer on which a client's library sends a pipeline again, writes and all. The node refuses
 * the rest of a pipeline rather than let it fire. A bulk load looks the same and must not be
 * refused, so this goes by the {@link ClientLibrary}.
 */
final class ClientTimer {
  /** The rest of redis-py's 5 s is for throwing away what it has yet to write. */
  private static final long MAY_BLOCK_MILLIS = 1_500;

  private static final long NEVER = Long.MAX_VALUE;

  /** redis-py writes a pipeline in pieces of whole requests. Most but the last are larger. */
  private static final long PIECE_BYTES = 6_000;

  /** For each word of a request of up to that size. */
  private static final long MOST_FRAMING_BYTES = 10;

  /** After so long a silence, a small piece is taken to have been the last. */
  private static final long IDLE_MILLIS = 5_000;

  private final ClientLibrary library;
  private boolean hasWritten;
  private boolean hasBegunATransaction;

  /** When the first input came since the node last caught up. */
  private long writeBeganMillis = NEVER;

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
    writeBeganMillis = NEVER;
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

  void noteRead(long nowMillis) {
    writeBeganMillis = Math.min(writeBeganMillis, nowMillis);
  }

  /** Whether its write must go on, even if the node has no room for it. */
  boolean isWriteOverdue(long nowMillis) {
    return mustHearOfACut() && nowMillis - MAY_BLOCK_MILLIS >= writeBeganMillis;
  }
}
