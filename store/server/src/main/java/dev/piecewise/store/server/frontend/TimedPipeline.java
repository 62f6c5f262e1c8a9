package dev.piecewise.store.server.frontend;

import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.connection.ConnectionSettings;
import io.netty.buffer.ByteBuf;

/**
 * One pipeline of a library that sends it all again unless it has read every reply within 3 s. A
 * very long one cannot even be refused in that time. So its writes wait until it has arrived whole,
 * and none of them runs if it is too long. Such a library reads nothing meanwhile.
 */
final class TimedPipeline {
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
   * When its next calls are withdrawn, if the rest takes so long to refuse. Once some are, all are:
   * Redisson decodes no reply before it has the last, so quick refusals win no time.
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
