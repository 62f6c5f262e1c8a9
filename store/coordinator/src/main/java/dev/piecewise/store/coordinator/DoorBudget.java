package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Trial;

/** Trial. */
final class DoorBudget {
  private long sinceMillis;
  private int outcomes;
  private double perMilli;
  private int quickest = Integer.MAX_VALUE;
  private int base;

  void noteVote(int millis) {
    quickest = Math.min(quickest, millis);
  }

  void noteOutcome(long nowMillis) {
    outcomes++;
    if (nowMillis - sinceMillis >= 100) {
      double latest = (double) outcomes / (nowMillis - sinceMillis);
      perMilli += (latest - perMilli) / (latest > perMilli ? 4 : Trial.DECAY.get());
      base = quickest == Integer.MAX_VALUE ? base : Math.min(quickest, 300);
      quickest = Integer.MAX_VALUE;
      outcomes = 0;
      sinceMillis = nowMillis;
    }
  }

  int base() {
    return base;
  }

  int requests() {
    return Math.max(48, (int) (perMilli * (Trial.T.get() + Trial.M.get() * base)));
  }
}
