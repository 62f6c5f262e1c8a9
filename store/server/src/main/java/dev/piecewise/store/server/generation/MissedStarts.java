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

  /** Reports that have been put to the witness. A peer repeats its own in each hello. */
  private final Set<Long> answered = new TreeSet<>();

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

  /** Whether the process waits for the witness to show or refute what a peer has reported. */
  synchronized boolean isContradicted() {
    return isConfirmed && !reportedMillis.isEmpty();
  }

  /**
   * Those that the witness has shown, or has had the time to refute. The peer's folder may be from
   * a copy of the cluster, so its word alone makes no disk old that the witness has confirmed.
   */
  public synchronized List<Long> unrefuted() {
    long dueMillis = uptimeMillis.getAsLong() - NodeLease.VALIDITY.toMillis();
    return Stream.concat(
            onRecord.stream(),
            reportedMillis.keySet().stream()
                .filter(it -> !isConfirmed && reportedMillis.get(it) <= dueMillis))
        .toList();
  }

  public synchronized void onStartOnRecord(long serial) {
    onRecord.add(serial);
    settle();
  }

  /** A peer that knows of no start reports 0. */
  synchronized void onStartReported(long serial) {
    if (serial != 0 && !answered.contains(serial)) {
      reportedMillis.putIfAbsent(serial, uptimeMillis.getAsLong());
      settle();
    }
  }

  synchronized void onOwnSerial(long serial) {
    ownSerial = Math.min(ownSerial, serial);
    ownSerialMillis = Math.min(ownSerialMillis, uptimeMillis.getAsLong());
    settle();
  }

  /** As it was last read. No other disk lacks any start. */
  public synchronized boolean isDiskOriginal() {
    return disk.filter(it -> it.standing() == MarkHistory.Standing.ORIGINAL).isPresent();
  }

  public synchronized void onDiskRead(MarkHistory history) {
    disk = Optional.of(history);
    settle();
  }

  /** The witness has shown every start from before that moment, which refutes any other. */
  synchronized void onConfirmed(long asOfMillis) {
    isConfirmed |= asOfMillis >= ownSerialMillis;
    reportedMillis.keySet().stream()
        .filter(it -> reportedMillis.get(it) <= asOfMillis)
        .forEach(answered::add);
    reportedMillis.keySet().removeAll(answered);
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
