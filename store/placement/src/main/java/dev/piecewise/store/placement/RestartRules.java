package dev.piecewise.store.placement;

/**
 * What one start of a node must do beyond comparing its disk with the record. See
 * docs/old-disks.md.
 *
 * @param recordsEveryMark whether it puts each mark in the witness itself, so that the record stays
 *     fresh without a directory
 * @param staleAtMarks a record that lacks so many of the disk's marks vouches for nothing
 * @param leaseTicks for so long after this start is in the witness, the process that last ran on
 *     the disk may hold a lease. With 0 that process is known to have ended
 * @param isDiskOld whether the last process has found that, so that no record can vouch for it
 */
public record RestartRules(
    boolean recordsEveryMark, long staleAtMarks, int leaseTicks, boolean isDiskOld) {
  /** The problem that a node reports while it waits for this reason. */
  public static final String STALE_RECORD =
      "the record had stopped before the disk did, so it cannot show that the disk is the latest";

  private static final long NEVER = Long.MAX_VALUE;

  /** A sound witness lacks at most the mark that was on its way. One more is allowed for. */
  static final int STALE_AT_MARKS = 3;

  /** The first tick may come at once, so this is at least 4 s, and a lease lasts for 3. */
  private static final int LEASE_TICKS = 5;

  /** For simulations, and for checks of other things: timers there bear no relation to time. */
  public static final RestartRules UNTIMED = new RestartRules(false, NEVER, 0);

  /** After an orderly stop, and on a folder on which no release with these rules has run. */
  public static final RestartRules AFTER_A_STOP = new RestartRules(true, NEVER, 0);

  /** The last process has died, on this very machine and folder. */
  public static final RestartRules AFTER_A_CRASH = new RestartRules(true, STALE_AT_MARKS, 0);

  /** After a power cut, which a clone or a snapshot cannot be told from. */
  public static final RestartRules AFTER_AN_UNKNOWN_END =
      new RestartRules(true, STALE_AT_MARKS, LEASE_TICKS);

  /** The last process learned too late of a start that the disk does not know. */
  public static final RestartRules AFTER_A_MISSED_START = new RestartRules(true, NEVER, 0, true);

  public RestartRules(boolean recordsEveryMark, long staleAtMarks, int leaseTicks) {
    this(recordsEveryMark, staleAtMarks, leaseTicks, false);
  }
}
