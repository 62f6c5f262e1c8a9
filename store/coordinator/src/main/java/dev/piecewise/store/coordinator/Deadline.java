package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.store.Store;

/**
 * When a request is withdrawn, by the node's elapsed time. Ticks alone would come late on a busy
 * thread, and would not count a pause. The coordinator's patience counts from when the request no
 * longer waits behind others of its client, so a long pipeline is not refused for its length.
 */
final class Deadline {
  private final long givenMillis;
  private final long patienceMillis;
  private long atMillis;
  private boolean counting;

  Deadline(Store.Request request, CoordinatorSettings coordinatorSettings) {
    givenMillis = request.deadlineMillis();
    patienceMillis = coordinatorSettings.millisOf(coordinatorSettings.patienceTicks());
    atMillis = givenMillis;
  }

  boolean isSet() {
    return givenMillis != Store.Request.NO_DEADLINE;
  }

  /** May be repeated. */
  void startCounting(Context context) {
    if (isSet() && !counting) {
      counting = true;
      atMillis = Math.min(givenMillis, context.elapsedMillis() + patienceMillis);
    }
  }

  void stopCounting() {
    counting = false;
    atMillis = givenMillis;
  }

  /** Gives it all the coordinator's patience again, unless it has passed. */
  void renew(Context context) {
    if (isSet()) {
      long nowMillis = context.elapsedMillis();
      atMillis = nowMillis < atMillis ? nowMillis + patienceMillis : atMillis;
    }
  }

  boolean hasPassed(Context context) {
    return hasPassedBy(0, context);
  }

  /** With a negative time, whether it is less than that far off. */
  boolean hasPassedBy(long millis, Context context) {
    return isSet() && context.elapsedMillis() - millis >= atMillis;
  }
}
