package dev.piecewise.store.frontend;

import java.time.Duration;

/**
 * When a node that is stopping closes one connection. A client that reconnects sends the rest of an
 * open MULTI as single commands, an EXEC without its WATCH, or the whole of a pipeline of which a
 * part has run. So it looks for the end of a pipeline, and settles for less as time passes.
 */
public final class OrderlyClose {
  public static final Duration LIMIT = Duration.ofSeconds(5);

  /** The limit for a client that is {@link Outcome#SLOW}. */
  public static final Duration EXTENDED_LIMIT = Duration.ofSeconds(60);

  static final long TICK_MILLIS = 25;
  static final long QUIET_MILLIS = 100;

  private static final long AWAITS_QUIET_MILLIS = 500;
  private static final long AWAITS_REPLIES_MILLIS = 1_000;

  /** A request that has begun by then is answered within the limit. */
  private static final long SERVES_MILLIS = 2_500;

  private static final long AWAITS_PARSING_MILLIS = 4_000;

  /** How a connection has ended. All but the first mean that the limit has passed. */
  public enum Outcome {
    CLEAN,
    INSIDE_TRANSACTION,
    LACKS_REPLIES,
    /** It takes no more requests, but its client is still at a pipeline that it would resend. */
    SLOW
  }

  private final long beganMillis;
  private long nowMillis;
  private long activeAtMillis;
  private long progressAtMillis;

  OrderlyClose(long nowMillis) {
    this.nowMillis = nowMillis;
    beganMillis = nowMillis;
    activeAtMillis = nowMillis;
    progressAtMillis = nowMillis;
  }

  void advanceTo(long millis) {
    nowMillis = millis;
  }

  /** Something was read or written. */
  void noteTraffic(long millis) {
    nowMillis = millis;
    activeAtMillis = millis;
  }

  /** The client has written, or has taken replies that were waiting for it. */
  void noteProgress(long millis) {
    progressAtMillis = millis;
  }

  boolean isWorthExtending() {
    return nowMillis - progressAtMillis < LIMIT.toMillis() && !hasLasted(EXTENDED_LIMIT.toMillis());
  }

  boolean isQuiet() {
    return nowMillis - activeAtMillis >= QUIET_MILLIS;
  }

  /** Whether to take no more requests from a client that is outside MULTI and WATCH. */
  boolean endsInput(boolean allParsed, boolean allAnswered) {
    if (!allParsed) {
      return hasLasted(AWAITS_PARSING_MILLIS);
    }
    return allAnswered
        ? isQuiet() || hasLasted(AWAITS_QUIET_MILLIS)
        : hasLasted(AWAITS_REPLIES_MILLIS);
  }

  /** Whether what has not begun is refused, so that a long pipeline gets to its end. */
  boolean refusesWork(long refusalMillis) {
    return hasLasted(SERVES_MILLIS - refusalMillis);
  }

  /** Whether input that takes so long to refuse would be left without some of its replies. */
  boolean hasNoTimeFor(long refusalMillis) {
    return hasLasted(AWAITS_PARSING_MILLIS - refusalMillis);
  }

  boolean isOverdue() {
    return hasLasted(LIMIT.toMillis());
  }

  private boolean hasLasted(long millis) {
    return nowMillis - beganMillis >= millis;
  }
}
