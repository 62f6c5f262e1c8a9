package dev.piecewise.store.coordinator;

import java.util.function.Consumer;

/**
 * A {@link Window}, and the requests that wait for room in it. A queue that drains is a burst or a
 * stall, and all of it waits. One whose length and waits both grow while it is being served is
 * overload, and is cut. Copies alone would swell its length, and a burst its waits.
 */
final class Turnstile {
  /** The key of the main turnstile, where a shard's has its number. */
  static final int MAIN = -1;

  /** A queue that is served for so long without an end is cut even if it does not grow. */
  private static final int LONGEST_DRAIN_PERIODS = 20;

  final int key;
  final Window window;
  final FairQueue queue = new FairQueue();

  private final Settings settings;

  /** Null while there has been no queue for a period. */
  private Trend trend;

  private static final class Trend {
    int ticks;
    boolean served;

    /** The longest of those that were served. */
    int waitTicks;

    boolean stood;

    int waitTicksBefore = -1;
    int lengthBefore;
    int limitBefore;
    int periods;
    int growingPeriods;
    boolean overloaded;
  }

  Turnstile(int key, Window window, Settings settings) {
    this.key = key;
    this.window = window;
    this.settings = settings;
  }

  boolean needsTicks() {
    return trend != null;
  }

  void add(Pass pass) {
    if (trend == null) {
      trend = new Trend();
      trend.limitBefore = window.limit();
    }
    queue.add(pass);
  }

  Pass next(Refusals refusals) {
    Pass pass = queue.next(refusals);
    trend.served = true;
    trend.waitTicks = Math.max(trend.waitTicks, pass.ticks);
    return pass;
  }

  void tick(Refusals refusals, Consumer<Pass> refuse) {
    trend.stood |= !queue.isEmpty();
    queue.tick(trend.overloaded, refusals, settings, refuse);
    if (++trend.ticks == settings.door().periodTicks()) {
      endPeriod();
    }
  }

  private void endPeriod() {
    if (queue.isEmpty() && !(trend.overloaded && trend.stood)) {
      trend = null;
      return;
    }
    if (trend.served && !trend.overloaded) {
      // While the window widens quickly, there is capacity that it has not yet found.
      boolean widens = 8 * window.limit() > 9 * trend.limitBefore;
      boolean grows = trend.waitTicks > trend.waitTicksBefore && queue.size() > trend.lengthBefore;
      int change = !grows ? -1 : widens ? 0 : 1;
      trend.growingPeriods = Math.max(0, trend.growingPeriods + change);
      trend.overloaded =
          trend.growingPeriods >= settings.door().growingPeriods()
              || ++trend.periods == LONGEST_DRAIN_PERIODS;
      trend.waitTicksBefore = trend.waitTicks;
    }
    trend.lengthBefore = queue.size();
    trend.limitBefore = window.limit();
    trend.ticks = 0;
    trend.served = false;
    trend.waitTicks = 0;
    trend.stood = false;
  }
}
