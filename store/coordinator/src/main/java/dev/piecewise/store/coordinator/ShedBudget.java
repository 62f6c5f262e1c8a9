package dev.piecewise.store.coordinator;

/**
 * How many unanswered requests the {@link ShedClients} may have between them. By Little's law that
 * is a rate times a time: the rate at which this coordinator has lately got requests done, and the
 * time that a reply may take. More would only make replies late, and each late one brings a copy.
 * See journal/shed-budget.md.
 */
final class ShedBudget {
  private static final int UNKNOWN = Integer.MAX_VALUE;

  /** An estimate rises by this part of the difference in each period. */
  private static final int RISE = 4;

  /** The rate falls by this part, so that it outlasts a stall and its backlog. */
  private static final int FALL = 64;

  /** A transaction may need a second round, and a reply waits for the earlier ones. */
  private static final int COMMITS_IN_A_REPLY = 2;

  private static final int FLOOR = Integer.getInteger("shed.floor", 0);
  static final boolean OLD = Boolean.getBoolean("shed.old");

  private final boolean isNeeded;
  private final int least;
  private final long periodMillis;
  private final long queueMillis;
  private final long longestCommitMillis;

  private long perSecond;

  /** The quickest commit of the last period. It has waited for disks and links, and in no queue. */
  private long commitMillis;

  /** That of the farthest shard in use. Its replies hold up all the others. */
  private long distanceMillis;

  // Of the present period.
  private long beganMillis;
  private int outcomes;
  private long quickestMillis = UNKNOWN;
  private long farthestMillis;

  ShedBudget(CoordinatorSettings settings) {
    isNeeded = settings.admission().shedding().calmTicks() > 0;
    least = 5 * settings.admission().window();
    periodMillis = settings.millisOf(settings.resendTicks());
    queueMillis = periodMillis / 4;
    longestCommitMillis = settings.millisOf(settings.patienceTicks()) / 5;
  }

  int requests() {
    long replyMillis = Math.max(FLOOR, Math.max(queueMillis + COMMITS_IN_A_REPLY * commitMillis, distanceMillis));
    return Math.clamp(perSecond * replyMillis / 1_000, least, Integer.MAX_VALUE);
  }

  void noteCommit(long tookMillis) {
    if (isNeeded) {
      quickestMillis = Math.min(quickestMillis, tookMillis);
    }
  }

  void noteDistance(long millis) {
    if (isNeeded) {
      farthestMillis = Math.max(farthestMillis, millis);
    }
  }

  /** Not for a copy, or copies would make room for more of them. */
  void noteOutcome(long nowMillis) {
    if (!isNeeded) {
      return;
    }
    outcomes++;
    if (nowMillis - beganMillis > periodMillis) {
      long latest = 1_000L * outcomes / (nowMillis - beganMillis);
      perSecond += (latest - perSecond) / (latest > perSecond ? RISE : FALL);
      if (quickestMillis != UNKNOWN) {
        commitMillis = Math.min(quickestMillis, longestCommitMillis);
      }
      // A new leader seems far until it has answered promptly.
      distanceMillis =
          Math.min(farthestMillis, distanceMillis + (farthestMillis - distanceMillis) / RISE);
      beganMillis = nowMillis;
      outcomes = 0;
      quickestMillis = UNKNOWN;
      farthestMillis = 0;
    }
  }
}
