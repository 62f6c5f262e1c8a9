package dev.piecewise.store.server.generation;

import dev.piecewise.store.placement.MarkHistory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The serials of earlier starts of this node that its disk does not know. Each shows that a clone
 * has run, or that the disk has gone back. A start that cannot read the witness goes on by the
 * directory's word or an operator's, so the witness or a peer may show such a start at any time.
 * Later starts are left to the {@link ProcessFence}.
 *
 * <p>Any thread may call this.
 */
public final class MissedStarts {
  private final LongSupplier uptimeMillis;
  private final Set<Long> onRecord = new TreeSet<>();

  /** By serial, when a peer first reported it. */
  private final Map<Long, Long> reportedMillis = new TreeMap<>();

  private Optional<MarkHistory> disk = Optional.empty();
  private long ownSerial = Long.MAX_VALUE;
  private long ownSerialMillis = Long.MAX_VALUE;

  /** Whether the witness has been read since this start had its serial. */
  private boolean isConfirmed;

  private volatile boolean isEmpty = true;

  MissedStarts(LongSupplier uptimeMillis) {
    this.uptimeMillis = uptimeMillis;
  }

  /** Unless it is, the node's replicas must talk to nobody. Takes no lock. */
  public boolean isEmpty() {
    return isEmpty;
  }

  /** Those that the witness has shown, or has had the time to refute. */
  public synchronized List<Long> unrefuted() {
    long dueMillis = uptimeMillis.getAsLong() - NodeLease.VALIDITY.toMillis();
    return Stream.concat(
            onRecord.stream(),
            reportedMillis.keySet().stream().filter(it -> reportedMillis.get(it) <= dueMillis))
        .toList();
  }

  public synchronized void onStartOnRecord(long serial) {
    onRecord.add(serial);
    settle();
  }

  /** A peer that knows of no start reports 0. */
  synchronized void onStartReported(long serial) {
    if (serial != 0 && !isConfirmed) {
      reportedMillis.putIfAbsent(serial, uptimeMillis.getAsLong());
      settle();
    }
  }

  synchronized void onOwnSerial(long serial) {
    ownSerial = Math.min(ownSerial, serial);
    ownSerialMillis = Math.min(ownSerialMillis, uptimeMillis.getAsLong());
    settle();
  }

  public synchronized void onDiskRead(MarkHistory history) {
    disk = Optional.of(history);
    settle();
  }

  /** The witness has shown every start from before that moment, which refutes any other. */
  synchronized void onConfirmed(long asOfMillis) {
    isConfirmed |= asOfMillis >= ownSerialMillis;
    reportedMillis.values().removeIf(it -> isConfirmed || it <= asOfMillis);
    settle();
  }

  private void settle() {
    Predicate<Long> isHarmless =
        serial -> serial >= ownSerial || disk.filter(it -> !it.lacksStart(serial)).isPresent();
    onRecord.removeIf(isHarmless);
    reportedMillis.keySet().removeIf(isHarmless);
    isEmpty = onRecord.isEmpty() && reportedMillis.isEmpty();
  }
}
