package dev.piecewise.audit.ledger;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Numbers the transfers, and remembers the deadlines in their ids. Those that begin within a second
 * share one, so a long run needs little memory. Thread-safe.
 */
final class Deadlines {
  private static final long SHARED_FOR_MILLIS = 1_000;

  /** Half of the retention time leaves as much room for a clock that is ahead as for one behind. */
  private final long aheadMillis;

  private final NavigableMap<Long, Long> byFirstNumber = new ConcurrentSkipListMap<>();
  private long latest;
  private long numbered;

  Deadlines(Duration retention) {
    aheadMillis = Collections.max(List.of(retention.dividedBy(2), Ledger.PATIENCE)).toMillis();
    latest = fresh();
    byFirstNumber.put(0L, latest);
  }

  /** For a transaction that is first sent now. */
  long fresh() {
    return System.currentTimeMillis() + aheadMillis;
  }

  synchronized long nextNumber() {
    long fresh = fresh();
    if (Math.abs(fresh - latest) >= SHARED_FOR_MILLIS) {
      latest = fresh;
      byFirstNumber.put(numbered, fresh);
    }
    return numbered++;
  }

  synchronized long numbered() {
    return numbered;
  }

  long of(long number) {
    return byFirstNumber.floorEntry(number).getValue();
  }
}
