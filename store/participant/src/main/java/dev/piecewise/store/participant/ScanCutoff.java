package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells which keys a scan leaves out as overdue. If a page has a key that may be overdue, the
 * clocks are asked, and it is read again. Its overdue keys are then ended, and those that are gone
 * are left out. One can stay: an attempt may have put its time off, a client may have set it again,
 * or a hold may keep its money.
 */
final class ScanCutoff {
  /** After so many reads whose overdue keys were not all settled, the client has to ask again. */
  private static final int MOST_FAILURES = 4;

  private final ExpiryClock clock;

  /** The times in the page that may have passed. */
  private final List<Long> doubts = new ArrayList<>(0);

  /** The index rows of the page's keys whose times have passed. */
  private final List<Bytes> overdue = new ArrayList<>(0);

  /** The ends of those, once they have begun. */
  private final List<KeyExpirer.Ending> endings = new ArrayList<>(0);

  /** At some moment of the scan, no time from this one on had passed. */
  private long liveFromMillis = Long.MAX_VALUE;

  /** Null unless the doubts have been put to the clocks. */
  private ExpiryClock.Question question;

  private int failures;

  ScanCutoff(ExpiryClock clock) {
    this.clock = clock;
  }

  /** Whether the key goes into the page, until that {@linkplain #isSettled is settled}. */
  boolean mayShow(Bytes key, VersionedValue cell, Context context) {
    if (!cell.isPresent()) {
      return false;
    }
    if (cell.endMillis() < liveFromMillis) {
      liveFromMillis = Math.min(liveFromMillis, clock.latestMillis(context));
    }
    if (clock.hasPassed(cell.endMillis())) {
      overdue.add(ExpiryIndex.rowOf(cell.endMillis(), key));
    } else if (cell.endMillis() < liveFromMillis) {
      doubts.add(cell.endMillis());
    }
    return true;
  }

  /** Whether the page may be answered without another read. */
  boolean isSettled() {
    return !hasDoubts()
        && endings.size() == overdue.size()
        && endings.stream().allMatch(it -> it.left().filter(this::isGoneOrLive).isPresent());
  }

  private boolean isGoneOrLive(VersionedValue cell) {
    return !cell.isPresent() || cell.endMillis() >= liveFromMillis;
  }

  /** Only once it is settled. */
  List<Bytes> withoutEnded(List<Bytes> keys) {
    Set<Bytes> ended =
        endings.stream()
            .filter(it -> !it.left().orElseThrow().isPresent())
            .map(KeyExpirer.Ending::key)
            .collect(Collectors.toSet());
    return keys.stream().filter(key -> !ended.contains(key)).toList();
  }

  boolean hasDoubts() {
    return !doubts.isEmpty();
  }

  void ask(Context context) {
    question = clock.ask(List.copyOf(doubts), context);
  }

  List<Bytes> overdue() {
    return overdue;
  }

  void await(KeyExpirer.Ending ending) {
    endings.add(ending);
  }

  /** Whether the clocks have yet to answer, or an end to be over. */
  boolean isWaiting() {
    return question != null
        ? !question.isClosed()
        : !endings.stream().allMatch(KeyExpirer.Ending::isOver);
  }

  /** Forgets the last page, if any, but not what the clocks said. Returns whether to read one. */
  boolean beginPage() {
    liveFromMillis =
        doubts.stream().filter(it -> !clock.hasPassed(it)).reduce(liveFromMillis, Math::min);
    failures += endings.isEmpty() ? 0 : 1;
    doubts.clear();
    overdue.clear();
    endings.clear();
    question = null;
    return failures < MOST_FAILURES;
  }
}
