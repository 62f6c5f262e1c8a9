package dev.piecewise.store.contracts.placement;

/**
 * How far a node's disk had come, as releases 0.1.0 and 0.2.0 recorded it. See {@link EarlierRun}.
 *
 * @param serial counts the node's starts. It is above that of every start that was on record
 * @param start the random name of that start
 * @param count rises about once a second while that start lasts
 * @param disk names the start that last found the node's disk erased, or is 0 if none did
 */
public record DiskMark(int node, long serial, long start, long count, long disk) {
  /** A mark of a disk that was never erased. */
  public DiskMark(int node, long serial, long start, long count) {
    this(node, serial, start, count, 0);
  }

  /** Whether this is a mark of the same start as another of its node, and no earlier. */
  public boolean continues(DiskMark other) {
    return start == other.start && count >= other.count;
  }
}
