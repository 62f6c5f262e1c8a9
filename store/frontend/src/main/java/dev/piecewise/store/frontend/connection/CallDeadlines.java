package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * How long a connection's requests may take. A client that hears nothing for 3 s sends its writes
 * again, so they must not run late. There are four limits:
 *
 * <ul>
 *   <li>A call's time counts from when it became the oldest without a reply.
 *   <li>Behind a call that failed, time also counts from each call's arrival. A client times its
 *       whole pipeline, and every further call might otherwise wait as long again.
 *   <li>The socket may say when calls are due, if it knows the client's timer.
 *   <li>A call that arrived before a pause ended has no time left.
 * </ul>
 */
final class CallDeadlines {
  private static final List<RespReply> FAILURES =
      List.of(ErrorReplies.REFUSED, ErrorReplies.TRY_AGAIN, ErrorReplies.IN_DOUBT);

  /** Calls that arrived together, and have no reply. */
  private static final class Arrival {
    final long millis;
    final long dueMillis;
    int calls;

    Arrival(long millis, long dueMillis) {
      this.dueMillis = dueMillis;
      this.millis = millis;
    }
  }

  private final ConnectionSettings settings;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

  /** The elapsed time of the input that is being handled. */
  private long nowMillis;

  private int unanswered;

  /** How many of the oldest calls {@link #bringForward} has dealt with. */
  private int broughtForward;

  private long oldestSinceMillis;
  private long failedAtMillis;
  private long pausedUntilMillis = Long.MIN_VALUE;

  /** Until then the client has sent only TXN calls and reads, which do no harm if sent again. */
  private boolean hasAJob;

  /** Whether the oldest call has been {@linkplain #renew renewed}. */
  private boolean isRenewed;

  CallDeadlines(ConnectionSettings settings) {
    this.settings = settings;
  }

  void advanceTo(long millis) {
    nowMillis = millis;
  }

  void arrived(List<Call> calls, long arrivedMillis, long dueMillis) {
    Arrival last = arrivals.peekLast();
    if (last == null) {
      restart();
    }
    if (last == null || last.millis != arrivedMillis || last.dueMillis != dueMillis) {
      arrivals.add(new Arrival(arrivedMillis, dueMillis));
    }
    arrivals.getLast().calls += calls.size();
    unanswered += calls.size();
    for (int index = 0; index < calls.size() && !hasAJob; index++) {
      hasAJob = calls.get(index).isPlainWrite();
    }
  }

  void replied(RespReply reply) {
    Require.that(!arrivals.isEmpty(), "a reply is for a call");
    unanswered--;
    isRenewed = false;
    broughtForward = Math.max(0, broughtForward - 1);
    if (--arrivals.getFirst().calls == 0) {
      arrivals.removeFirst();
    }
    if (reply instanceof RespReply.Problem && FAILURES.contains(reply)) {
      failedAtMillis =
          arrivals.isEmpty() ? nowMillis : Math.max(nowMillis, arrivals.getLast().millis + 1);
    }
    restart();
  }

  /** The oldest call's time counts from now. */
  void restart() {
    oldestSinceMillis = nowMillis;
  }

  /** The same, and it is no longer due at any time. A pause still ends it. */
  void renew() {
    restart();
    isRenewed = true;
  }

  void paused(long untilMillis) {
    pausedUntilMillis = untilMillis;
  }

  /** The deadline of a request for a {@link ConnectionJob}, whose call is the oldest. */
  long ofJob() {
    hasAJob = true;
    return behind(0);
  }

  boolean isJobOverdue() {
    return behind(0) < nowMillis;
  }

  /** The deadline of a request for the call that has so many unanswered ones before it. */
  long behind(long earlierCalls) {
    if (arrivals.getFirst().millis < pausedUntilMillis) {
      return Store.Request.EXPIRED;
    }
    long inTurnMillis = oldestSinceMillis + (1 + earlierCalls) * settings.callMillis();
    return hasAJob && !isRenewed
        ? Math.min(inTurnMillis, dueMillisOf(arrivalBehind(earlierCalls)))
        : inTurnMillis;
  }

  int broughtForward() {
    return broughtForward;
  }

  /** The deadlines of the next calls that are behind a failure, among so many of the oldest. */
  List<Long> bringForward(long calls) {
    if (!hasAJob || broughtForward >= calls || arrivals.getFirst().millis >= failedAtMillis) {
      return List.of();
    }
    var deadlines = new ArrayList<Long>();
    long upTo = 0;
    for (Arrival arrival : arrivals) {
      if (arrival.millis >= failedAtMillis) {
        break;
      }
      upTo = Math.min(calls, upTo + arrival.calls);
      for (; broughtForward < upTo; broughtForward++) {
        deadlines.add(dueMillisOf(arrival));
      }
    }
    return List.copyOf(deadlines);
  }

  private long dueMillisOf(Arrival arrival) {
    return arrival.millis < failedAtMillis
        ? Math.min(arrival.dueMillis, arrival.millis + settings.backlogMillis())
        : arrival.dueMillis;
  }

  /** Most calls begin as the oldest or as the newest, so it looks from the nearer end. */
  private Arrival arrivalBehind(long earlierCalls) {
    boolean isOld = 2 * earlierCalls < unanswered;
    long toSkip = isOld ? earlierCalls : unanswered - 1 - earlierCalls;
    for (var each = isOld ? arrivals.iterator() : arrivals.descendingIterator(); ; ) {
      Arrival arrival = each.next();
      toSkip -= arrival.calls;
      if (toSkip < 0) {
        return arrival;
      }
    }
  }
}
