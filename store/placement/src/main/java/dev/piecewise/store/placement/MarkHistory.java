package dev.piecewise.store.placement;

import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.EarlierRun;
import java.util.List;

/**
 * The row in which releases 0.1.0 and 0.2.0 kept the marks that a node's disk had reached. The
 * first start of a later release is judged by it, and deletes it.
 *
 * @param starts the last mark of each, oldest first
 * @param coversBelow marks with a lower serial are not compared
 * @param place the folder and the address at which the last mark was written
 * @param disk see {@link DiskMark#disk}
 * @param isErased whether it was found erased, and no start had been logged since
 */
public record MarkHistory(
    List<DiskMark> starts,
    long coversBelow,
    long place,
    Standing standing,
    long disk,
    boolean isErased) {

  /** What had happened to the disk since the directory last logged a mark of it. */
  public enum Standing {
    ORIGINAL,

    /** It was copied or erased. */
    REPLACED,

    /** It was found to be behind. */
    OLD
  }

  /** How the last run of such a release has ended, by its file {@code running}. */
  public enum End {
    STOPPED,
    CRASHED,

    /** It had learned of a start that the disk lacks. */
    MISSED_A_START
  }

  public MarkHistory {
    starts = List.copyOf(starts);
  }

  /** A disk from before there were marks has no such row, and is behind any mark. */
  static EarlierRun earlierRunOn(Disk disk, long place, End end) {
    MarkHistory history =
        disk.get(DirectoryRows.MARKS) instanceof MarkHistory stored
            ? stored
            : new MarkHistory(List.of(), 0, place, Standing.ORIGINAL, 0, false);
    return new EarlierRun(
        history.starts,
        history.coversBelow,
        history.place != place
            || history.standing != Standing.ORIGINAL
            || end == End.MISSED_A_START,
        end == End.STOPPED);
  }
}
