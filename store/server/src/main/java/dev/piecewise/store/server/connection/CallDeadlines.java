package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.command.ErrorReplies;
import dev.piecewise.store.server.resp.RespReply;
import java.util.ArrayDeque;
import java.util.List;

/**
 * How long a connection's requests may take. A client that hears nothing for 3 s sends its writes
 * again, so they must not run late. There are three limits:
 *
 * <ul>
 *   <li>A call's time counts from when it became the oldest without a reply.
 *   <li>Behind a call that failed, time also counts from each call's arrival. A client times its
 *       whole pipeline, and every further call might otherwise wait as long again.
 *   <li>A call that arrived before a pause ended has no time left.
 * </ul>
 */
final class CallDeadlines {
  private static final List<RespReply> FAILURES =
      List.of(ErrorReplies.REFUSED, ErrorReplies.TRY_AGAIN, ErrorReplies.IN_DOUBT);

  /** Calls that arrived together, and have no reply. */
  private static final class Arrival {
    final long millis;
    int calls;

    Arrival(long millis) {
      this.millis = millis;
    }
  }

  private final ConnectionSettings settings;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

  /** The elapsed time of the input that is being handled. */
  private long nowMillis;

  private long oldestSinceMillis;
  private long failedAtMillis;
  private long pausedUntilMillis = Long.MIN_VALUE;

  /** Until then the client has sent only TXN calls and reads, which do no harm if sent again. */
  private boolean ranAJob;

  CallDeadlines(ConnectionSettings settings) {
    this.settings = settings;
  }

  void advanceTo(long millis) {
    nowMillis = millis;
  }

  void arrived(int calls, long arrivedMillis) {
    if (arrivals.isEmpty()) {
      restart();
    }
    if (arrivals.isEmpty() || arrivals.getLast().millis != arrivedMillis) {
      arrivals.add(new Arrival(arrivedMillis));
    }
    arrivals.getLast().calls += calls;
  }

  void replied(RespReply reply) {
    Require.that(!arrivals.isEmpty(), "a reply is for a call");
    if (--arrivals.getFirst().calls == 0) {
      arrivals.removeFirst();
    }
    if (reply instanceof RespReply.Problem && FAILURES.contains(reply)) {
      failedAtMillis = nowMillis;
    }
    restart();
  }

  /** The oldest call's time counts from now. */
  void restart() {
    oldestSinceMillis = nowMillis;
  }

  void paused(long untilMillis) {
    pausedUntilMillis = untilMillis;
  }

  /** The deadline of a request for a {@link ConnectionJob}, whose call is the oldest. */
  long ofJob() {
    ranAJob = true;
    return behind(0);
  }

  /** The deadline of a request for the call that has so many unanswered ones before it. */
  long behind(long earlierCalls) {
    long arrivedMillis = arrivals.getFirst().millis;
    if (arrivedMillis < pausedUntilMillis) {
      return Store.Request.EXPIRED;
    }
    long inTurnMillis = oldestSinceMillis + (1 + earlierCalls) * settings.callMillis();
    return ranAJob && arrivedMillis < failedAtMillis
        ? Math.min(inTurnMillis, arrivedMillis + settings.backlogMillis())
        : inTurnMillis;
  }
}
