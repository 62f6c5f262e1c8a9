package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells which keys a scan leaves out as overdue. A scan takes no locks, so it leaves a key out only
 * if its time had passed before the scan waited for attempts and read it. No later attempt can have
 * put that time off. If a page has a key that may be overdue, the clocks are asked, and the scan
 * waits and reads again.
 */
final class ScanCutoff {
  private final ExpiryClock clock;

  /** The times in the page that are between the two bounds. */
  private final List<Long> doubts = new ArrayList<>(0);

  private long overdueBelowMillis;

  /** At some moment of the scan, no time from this one on had passed. */
  private long liveFromMillis = Long.MAX_VALUE;

  /** Null unless the doubts have been put to the clocks. */
  private ExpiryClock.Question question;

  ScanCutoff(ExpiryClock clock) {
    this.clock = clock;
    overdueBelowMillis = clock.reachedMillis();
  }

  /** The answer counts only if it leaves no {@linkplain #hasDoubts doubts}. */
  boolean shows(VersionedValue cell, Context context) {
    if (!cell.isPresent() || cell.endMillis() < overdueBelowMillis) {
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

  boolean hasDoubts() {
    return !doubts.isEmpty();
  }

  void ask(Context context) {
    question = clock.ask(List.copyOf(doubts), context);
  }

  /** Returns whether the clocks have answered. If so, the doubts are gone. */
  boolean takeAnswer() {
    if (!question.isClosed()) {
      return false;
    }
    overdueBelowMillis = clock.reachedMillis();
    liveFromMillis =
        doubts.stream().filter(it -> !clock.hasPassed(it)).reduce(liveFromMillis, Math::min);
    doubts.clear();
    question = null;
    return true;
  }
}
