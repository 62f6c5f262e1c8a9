package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.store.Store;

/**
 * When a request is withdrawn, by the node's elapsed time. Ticks alone would come late on a busy
 * thread, and would not count a pause. The coordinator's patience counts once the request is its
 * client's oldest, so a long pipeline is not refused for its length.
 */
final class Deadline {
  private final long patienceMillis;
  private long atMillis;

  Deadline(Store.Request request, CoordinatorSettings coordinatorSettings) {
    patienceMillis = coordinatorSettings.millisOf(coordinatorSettings.patienceTicks());
    atMillis = request.deadlineMillis();
  }

  boolean isSet() {
    return atMillis != Store.Request.NO_DEADLINE;
  }

  void startCounting(long nowMillis) {
    atMillis = Math.min(atMillis, nowMillis + patienceMillis);
  }

  void bringForwardTo(long millis) {
    atMillis = Math.min(atMillis, millis);
  }

  void expire() {
    atMillis = Store.Request.EXPIRED;
  }

  /** Gives it all the coordinator's patience again, unless it has passed. */
  void renew(Context context) {
    if (isSet()) {
      long nowMillis = context.elapsedMillis();
      atMillis = nowMillis < atMillis ? nowMillis + patienceMillis : atMillis;
    }
  }

  boolean isBefore(Deadline other) {
    return atMillis < other.atMillis;
  }

  boolean hasPassedAt(long millis) {
    return millis >= atMillis;
  }

  boolean hasPassed(Context context) {
    return hasPassedBy(0, context);
  }

  /** With a negative time, whether it is less than that far off. */
  boolean hasPassedBy(long millis, Context context) {
    return isSet() && context.elapsedMillis() - millis >= atMillis;
  }
}
