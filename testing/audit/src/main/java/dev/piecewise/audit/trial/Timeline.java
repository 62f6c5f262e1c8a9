package dev.piecewise.audit.trial;

import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.IntCountsHistogram;

/** How many requests ended, and after what waits, in each tenth of a second. For any thread. */
final class Timeline {
  private static final double TICK_SECONDS = 0.1;

  /** A request that is older than this when a fault strikes was stalled by the one before. */
  private static final double UNDER_WAY_SECONDS = 0.2;

  /** Rates are for each second. With no answers there are no waits, and they are 0. */
  record Point(
      double at, double answered, double failed, double p50Ms, double p99Ms, double longestMs) {}

  private static final class Tick {
    /** In microseconds. */
    final IntCountsHistogram waits = new IntCountsHistogram(1);

    long failed;

    /** Exact, and counts those that were given up too. */
    long longestNanos;

    /** The same for the waits that began here, and not those that ended. */
    long longestBegunNanos;
  }

  private final List<Tick> ticks = new ArrayList<>();

  synchronized void add(long endNanos, long waitNanos, boolean answered) {
    Tick first = tickAt(endNanos - waitNanos);
    first.longestBegunNanos = Math.max(first.longestBegunNanos, waitNanos);
    Tick tick = tickAt(endNanos);
    tick.longestNanos = Math.max(tick.longestNanos, waitNanos);
    if (answered) {
      tick.waits.recordValue(Math.max(0, waitNanos / 1_000));
    } else {
      tick.failed++;
    }
  }

  /** The longest wait of a request that was under way at one time, or began before another. */
  synchronized double stallMs(double from, double to) {
    return between(indexOf(from - UNDER_WAY_SECONDS), indexOf(to - UNDER_WAY_SECONDS)).stream()
            .mapToLong(tick -> tick.longestBegunNanos)
            .max()
            .orElse(0)
        / 1e6;
  }

  /** Evenly spaced, from the start of the run. */
  synchronized List<Point> points(double seconds, int most) {
    int width = Math.ceilDiv(indexOf(seconds) + 1, most);
    double span = width * TICK_SECONDS;
    var points = new ArrayList<Point>();
    for (int first = 0; first + width <= indexOf(seconds); first += width) {
      var sum = new Tick();
      for (Tick tick : between(first, first + width)) {
        sum.waits.add(tick.waits);
        sum.failed += tick.failed;
        sum.longestNanos = Math.max(sum.longestNanos, tick.longestNanos);
      }
      points.add(
          new Point(
              first * TICK_SECONDS + span / 2,
              sum.waits.getTotalCount() / span,
              sum.failed / span,
              sum.waits.getValueAtPercentile(50) / 1e3,
              sum.waits.getValueAtPercentile(99) / 1e3,
              sum.longestNanos / 1e6));
    }
    return points;
  }

  private Tick tickAt(long nanos) {
    int index = indexOf(nanos / 1e9);
    while (ticks.size() <= index) {
      ticks.add(new Tick());
    }
    return ticks.get(index);
  }

  private List<Tick> between(int first, int end) {
    return ticks.subList(Math.min(first, ticks.size()), Math.min(end, ticks.size()));
  }

  private static int indexOf(double seconds) {
    return (int) Math.max(0, seconds / TICK_SECONDS);
  }
}
