package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells which keys a scan leaves out as overdue. If a page has a key that may be overdue, the
 * clocks are asked, and it is read again. It is answered only once the keys that it leaves out have
 * ended, since an overdue key can still stay: an attempt may have put its time off, a hold may keep
 * its money, and the next leader may hear slower clocks.
 */
final class ScanCutoff {
  /** After so many reads whose overdue keys did not all go, the client has to ask again. */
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

  /** The answer counts only once it {@linkplain #isSettled is settled}. */
  boolean shows(Bytes key, VersionedValue cell, Context context) {
    if (!cell.isPresent()) {
      return false;
    }
    if (clock.hasPassed(cell.endMillis())) {
      overdue.add(ExpiryIndex.rowOf(cell.endMillis(), key));
      return false;
    }
    if (cell.endMillis() < liveFromMillis) {
      liveFromMillis = Math.min(liveFromMillis, clock.latestMillis(context));
    }
    if (cell.endMillis() < liveFromMillis) {
      doubts.add(cell.endMillis());
    }
    return true;
  }

  /** Whether the page may be answered as it was read. */
  boolean isSettled() {
    return !hasDoubts()
        && endings.size() == overdue.size()
        && endings.stream().allMatch(KeyExpirer.Ending::isKeyGone);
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
