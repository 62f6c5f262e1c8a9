package dev.piecewise.store.frontend.monitor;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;

/** Counts durations in fixed buckets, without locks. */
public final class LatencyHistogram {
  /** The upper bound of each bucket but the last, which has none. */
  private static final long[] BOUNDS_MICROS = {
    250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    2_500_000, 5_000_000
  };

  private final LongAdder[] buckets = new LongAdder[BOUNDS_MICROS.length + 1];
  private final LongAdder totalMicros = new LongAdder();

  LatencyHistogram() {
    Arrays.setAll(buckets, _ -> new LongAdder());
  }

  void record(long nanos) {
    long micros = nanos / 1_000;
    int bucket = 0;
    while (bucket < BOUNDS_MICROS.length && micros > BOUNDS_MICROS[bucket]) {
      bucket++;
    }
    buckets[bucket].increment();
    totalMicros.add(micros);
  }

  /** The last is infinite. */
  public static double[] upperBoundsSeconds() {
    return DoubleStream.concat(
            Arrays.stream(BOUNDS_MICROS).mapToDouble(micros -> micros / 1e6),
            DoubleStream.of(Double.POSITIVE_INFINITY))
        .toArray();
  }

  /** By bucket, and not cumulative. */
  public long[] counts() {
    return Arrays.stream(buckets).mapToLong(LongAdder::sum).toArray();
  }

  public long count() {
    return countFrom(0);
  }

  /** How many took longer than one of the bounds. */
  public long countAbove(Duration bound) {
    return countFrom(Arrays.binarySearch(BOUNDS_MICROS, bound.toNanos() / 1_000) + 1);
  }

  private long countFrom(int first) {
    long count = 0;
    for (int bucket = first; bucket < buckets.length; bucket++) {
      count += buckets[bucket].sum();
    }
    return count;
  }

  public long totalMicros() {
    return totalMicros.sum();
  }
}
