package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.store.Store;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Brings the deadlines of open requests forward: that of each client's oldest to the end of the
 * coordinator's patience, and all of them to now after a pause.
 */
final class DeadlineTracker {
  private final long longestPauseMillis;
  private final long stallMillis;

  /** The requests with a deadline, in {@link TagOrder}. Only the first is surely unanswered. */
  private final Map<Ref<?>, ArrayDeque<OpenRequest>> byClient = new HashMap<>();

  /** The elapsed time of the latest input. It is kept only while there are such requests. */
  private long nowMillis;

  private long wokeUntilMillis = Long.MIN_VALUE;

  DeadlineTracker(CoordinatorSettings settings) {
    stallMillis = settings.millisOf(settings.resendTicks());
    longestPauseMillis = settings.millisOf(settings.patienceTicks() + settings.withdrawTicks());
  }

  /** Precedes every input, since after a pause a vote may come before the tick. */
  void advance(Context context) {
    if (byClient.isEmpty()) {
      return;
    }
    long beforeMillis = nowMillis;
    nowMillis = context.elapsedMillis();
    if (nowMillis - beforeMillis > stallMillis) {
      wokeUntilMillis = nowMillis + 2 * stallMillis;
    }
    if (nowMillis - beforeMillis > longestPauseMillis) {
      context.mark("woke from a pause");
      byClient.values().forEach(client -> client.forEach(open -> open.deadline.expire()));
    }
  }

  void opened(OpenRequest open, Context context) {
    if (!open.deadline.isSet()) {
      return;
    }
    if (byClient.isEmpty()) {
      nowMillis = context.elapsedMillis();
    }
    var requests = byClient.computeIfAbsent(open.request.client(), _ -> new ArrayDeque<>(2));
    TagOrder.insert(open, requests);
    requests.getFirst().deadline.startCounting(nowMillis);
  }

  /** Its client's next request is timed from now, even if this one goes on. May be repeated. */
  void answered(OpenRequest open) {
    if (!open.deadline.isSet() || open.answered) {
      return;
    }
    open.answered = true;
    open.deadline.startCounting(nowMillis);
    ArrayDeque<OpenRequest> requests = byClient.get(open.request.client());
    while (!requests.isEmpty() && requests.getFirst().answered) {
      requests.removeFirst();
    }
    if (requests.isEmpty()) {
      byClient.remove(open.request.client());
    } else {
      requests.getFirst().deadline.startCounting(nowMillis);
    }
  }

  /** Never to the past, so that a write that is withdrawn has time to learn its outcome. */
  void bringForward(Store.EarlierDeadlines earlier) {
    if (!byClient.containsKey(earlier.client())) {
      return;
    }
    for (OpenRequest open : byClient.get(earlier.client())) {
      long place = open.request.tag() - earlier.firstTag();
      if (place >= 0 && place < earlier.deadlinesMillis().size()) {
        open.deadline.bringForwardTo(
            Math.max(nowMillis, earlier.deadlinesMillis().get((int) place)));
      }
    }
  }

  /**
   * Whether this thread has just stood still, so that its queues are older than their ticks say.
   */
  boolean hasJustWoken() {
    return nowMillis < wokeUntilMillis;
  }

  /** Whether its client awaits no earlier request, so that its time is running. */
  @SuppressWarnings("ReferenceEquality")
  boolean isOldest(OpenRequest open) {
    ArrayDeque<OpenRequest> requests = byClient.get(open.request.client());
    return requests != null && requests.getFirst() == open;
  }

  /**
   * Counts a tick for a client's requests, and tells whether an old one stands before an outcome.
   * Where all is slow, outcomes come in order, and none does. A read may have waited in its
   * connection, so a request counts as no younger than those behind it.
   */
  boolean findRequestsInTheWay(Ref<?> client, int afterTicks, boolean marksThem) {
    ArrayDeque<OpenRequest> requests = byClient.get(client);
    if (requests == null) {
      return false;
    }
    boolean found = false;
    int ticks = 0;
    boolean outcomeWaits = false;
    if (Trial.WAY.on()) {
      for (OpenRequest open : requests.reversed()) {
        if (outcomeWaits && !open.answered && open.origin == null) {
          found = true;
          open.holdsUpAnswers = marksThem && open.isSafeToRepeat();
        }
        outcomeWaits |= open.hasOutcome && open.outcomeMillis < Trial.WAY.get() + Trial.B.get() && nowMillis - open.offeredMillis >= Trial.WAY.get();
      }
      return found;
    }
    for (OpenRequest open : requests.reversed()) {
      ticks = Math.max(ticks, ++open.ticksOfAResender);
      // A delegate's answers keep no order.
      if (outcomeWaits && ticks >= afterTicks && !open.answered && open.origin == null) {
        found = true;
        open.holdsUpAnswers = marksThem && open.isSafeToRepeat();
      }
      outcomeWaits |= open.hasOutcome;
    }
    return found;
  }

  int answeredAhead(Ref<?> client) {
    int count = 0;
    for (OpenRequest open : byClient.getOrDefault(client, new ArrayDeque<>(0))) {
      count += open.answered ? 1 : 0;
    }
    return count;
  }

  boolean isLate(OpenRequest open) {
    return open.deadline.hasPassedAt(nowMillis);
  }

  /** How many clients have open requests. */
  int clients() {
    return byClient.size();
  }

  boolean isEmpty() {
    return byClient.isEmpty();
  }
}
