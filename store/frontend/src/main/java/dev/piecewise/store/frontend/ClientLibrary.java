package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * All that a node guesses about a client's library, from how it opens its connection. Some send a
 * pipeline again on a timer, writes and all, so the node refuses the rest of a pipeline rather than
 * let that fire. A bulk load looks the same and must not be refused.
 *
 * <p>This makes resends rarer, and no guess can prevent them: guarded keys do that. So add no more
 * guesses here. See journal/guarded-keys.md.
 */
final class ClientLibrary {
  /** What it times, and sends a whole pipeline again for. */
  private enum Timeout {
    NONE,
    /** redis-py gives each write 5 s. For its asyncio client, a whole pipeline is one write. */
    EACH_WRITE,
    /** Redisson and go-redis give all the replies 3 s from the end of their write. */
    WHOLE_PIPELINE
  }

  /** The rest of redis-py's 5 s is for throwing away what it has yet to write. */
  private static final long MAY_BLOCK_MILLIS = 1_500;

  private static final long NEVER = Long.MAX_VALUE;

  /** redis-py writes a pipeline in pieces of whole requests. Most but the last are larger. */
  private static final long PIECE_BYTES = 6_000;

  /** For each word of a request of up to that size. */
  private static final long MOST_FRAMING_BYTES = 10;

  /** After so long a silence, a small piece is taken to have been the last. */
  private static final long IDLE_MILLIS = 5_000;

  private Timeout timeout = Timeout.NONE;
  private boolean hasShakenHands;
  private boolean isOpening = true;
  private boolean hasHadAPong;
  private boolean isRedisson;
  private boolean hasWritten;
  private boolean hasBegunATransaction;

  /** When the first input came since the node last caught up. */
  private long writeBeganMillis = NEVER;

  /** Of the latest requests that came without the node's having caught up in between. */
  private long pieceBytes;

  private boolean hasCaughtUp;
  private long caughtUpAtMillis;

  void note(List<Bytes> words, ParsedRequest request) {
    noteHandshake(words, request);
    notePiece(words, request);
  }

  /** It goes by the words, since the user may lack the right to these commands. */
  private void noteHandshake(List<Bytes> words, ParsedRequest request) {
    if (!(request instanceof Call.Local
        || request instanceof Call.Failing
        || request instanceof Call.Refused
        || request instanceof ParsedRequest.Report)) {
      isOpening = false;
    } else if (words.size() == 4 && beginsWith(words, "CLIENT", "SETINFO", "LIB-NAME")) {
      String name = words.getLast().utf8().toLowerCase(Locale.ROOT);
      recognise(timeoutOf(name));
      isRedisson = name.startsWith("redisson");
      isOpening = false;
    } else if (isOpening && words.size() == 1 && beginsWith(words, "PING")) {
      // Redisson gives no name. One PING ends its handshake, and one starts its keep-alive.
      if (hasHadAPong) {
        recognise(Timeout.WHOLE_PIPELINE);
        isRedisson = true;
      }
      hasHadAPong = request instanceof Call.Local;
    } else if (isOpening) {
      // Other libraries that give no name still send one of these.
      hasShakenHands |= beginsWith(words, "HELLO") || beginsWith(words, "INFO");
    }
  }

  private static boolean beginsWith(List<Bytes> words, String... first) {
    return words.size() >= first.length
        && IntStream.range(0, first.length)
            .allMatch(index -> words.get(index).utf8().equalsIgnoreCase(first[index]));
  }

  private void recognise(Timeout itsTimeout) {
    timeout = itsTimeout;
    hasShakenHands = true;
  }

  private static Timeout timeoutOf(String library) {
    if (library.startsWith("go-redis") || library.startsWith("redisson")) {
      return Timeout.WHOLE_PIPELINE;
    }
    return library.startsWith("redis-py") ? Timeout.EACH_WRITE : Timeout.NONE;
  }

  private Timeout timeout() {
    return isOpening ? Timeout.NONE : timeout;
  }

  /** Whether a request may be a copy of which the calling program knows nothing. */
  boolean mayResendUnseen() {
    return hasShakenHands;
  }

  /**
   * Whether it closes a connection whose keep-alive PING got an error other than TRYAGAIN. It does
   * so when the next is due, and then sends again whatever was under way.
   */
  boolean closesOnAFailedPing() {
    return isRedisson;
  }

  private void notePiece(List<Bytes> words, ParsedRequest request) {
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
    return hasBegunATransaction || (hasWritten && mayResendUnseen());
  }

  /**
   * Whether a close amid a pipeline would run writes twice, and a {@link PipelineCut} prevents
   * that. Redisson would wait for its timer all the same.
   */
  boolean mustHearOfACut() {
    return timeout() == Timeout.EACH_WRITE && hasWritten;
  }

  /** A piece of any size may be followed by a large request of the same pipeline. */
  boolean mayBeAmidAPipeline(long nowMillis) {
    return isLikelyAmidAPipeline() || !hasCaughtUp || nowMillis - caughtUpAtMillis < IDLE_MILLIS;
  }

  boolean isLikelyAmidAPipeline() {
    return mustHearOfACut() && pieceBytes > PIECE_BYTES;
  }

  /** Whether the client must not be left blocked in its write. */
  boolean hasTimer() {
    return timeout() != Timeout.NONE;
  }

  /** Whether even its refusals must not be slowed. */
  boolean needsAllRepliesSoon() {
    return timesWholePipelines() && hasWritten;
  }

  boolean timesWholePipelines() {
    return timeout() == Timeout.WHOLE_PIPELINE;
  }

  void noteRead(long nowMillis) {
    writeBeganMillis = Math.min(writeBeganMillis, nowMillis);
  }

  /** Whether its write must go on, even if the node has no room for it. */
  boolean isWriteOverdue(long nowMillis) {
    return mustHearOfACut() && nowMillis - MAY_BLOCK_MILLIS >= writeBeganMillis;
  }

  /**
   * One pipeline of a library that sends it all again unless it has read every reply within 3 s. A
   * very long one cannot even be refused in that time. So its writes wait until it has arrived
   * whole, and none of them runs if it is too long. Such a library reads nothing meanwhile.
   */
  static final class TimedPipeline {
    static final long POLL_MILLIS = 2;

    private static final long RUNS_MILLIS = ConnectionSettings.STANDARD.backlogMillis();
    private static final long ARRIVES_MILLIS = ConnectionSettings.STANDARD.callMillis();
    private static final long LONGEST_SILENCE_MILLIS = 100;

    private enum State {
      ARRIVING,
      RUNNING,
      REFUSED
    }

    private final long beganMillis;
    private State state = State.ARRIVING;
    private long lastReadMillis;
    private long lastDueMillis = Store.Request.NO_DEADLINE;

    /** Counted in polls, since a thread that has stood still has not looked at its socket. */
    private long silentMillis;

    TimedPipeline(long arrivedMillis) {
      beganMillis = arrivedMillis;
      lastReadMillis = arrivedMillis;
    }

    /** A few whole commands do not break a silence, or a steady stream would never give one. */
    void noteRead(long arrivedMillis, ByteBuf in) {
      if (state == State.ARRIVING) {
        lastReadMillis = arrivedMillis;
        silentMillis = UnparsedInput.looksLikeAFewCommands(in) ? silentMillis : 0;
      }
    }

    void notePoll() {
      silentMillis += POLL_MILLIS;
    }

    /**
     * Whether its calls have to wait for the rest. Nothing marks its end but silence, and a longer
     * pipeline is given a longer one. A few dozen commands need none.
     *
     * @param refusalMillis how long it takes to refuse all that has arrived
     */
    boolean awaitsItsEnd(long nowMillis, long refusalMillis, boolean mayEndHere) {
      if (state == State.ARRIVING) {
        if (mayEndHere && silentMillis >= Math.min(refusalMillis, LONGEST_SILENCE_MILLIS)) {
          state = State.RUNNING;
        } else if (nowMillis - beganMillis >= ARRIVES_MILLIS) {
          state = State.REFUSED;
        }
      }
      return state == State.ARRIVING;
    }

    /** Whether a part may have run of one whose rest takes so long to refuse. */
    static boolean mayHaveBegun(long refusalMillis) {
      return refusalMillis <= RUNS_MILLIS;
    }

    /** Its end cannot be read. */
    void refuse() {
      state = State.REFUSED;
    }

    /**
     * When its next calls are withdrawn, if the rest takes so long to refuse. Once some are, all
     * are: Redisson decodes no reply before it has the last, so quick refusals win no time.
     */
    long dueMillis(long nowMillis, long arrivedMillis, long refusalMillis) {
      if (lastDueMillis <= nowMillis) {
        state = State.REFUSED;
      }
      lastDueMillis =
          state == State.REFUSED
              ? Store.Request.EXPIRED
              : Math.max(arrivedMillis, lastReadMillis) + RUNS_MILLIS - refusalMillis;
      return lastDueMillis;
    }
  }

  /**
   * Follows the last reply to a part of a pipeline of redis-py. It is not RESP, so redis-py raises
   * an error that quotes it, and hangs up. After a mere close, or NOAUTH, it would send the whole
   * pipeline again.
   */
  enum PipelineCut {
    STOP("the node is stopping"),
    MEMORY("the node has no memory left for this client"),
    LOGIN("NOAUTH: the node has ended this login");

    private final String reason;

    PipelineCut(String reason) {
      this.reason = reason;
    }

    byte[] line() {
      return ("INDOUBT " + reason + ", and may have run the first part of this pipeline\r\n")
          .getBytes(US_ASCII);
    }
  }
}
