package dev.piecewise.store.contracts.placement;

/** What a node has learned, since its start, by comparing its disk with the witnesses' marks. */
public enum DiskVerdict {
  /** Two witnesses have yet to answer, so it elects nobody from its disk. */
  WAITING,

  /** Its disk holds the witnesses' mark, or an operator has said to resume. */
  CURRENT,

  /**
   * Its disk lacks the witnesses' mark, or is empty or copied. Each of its replicas counts as lost
   * until a leader has brought it up to date.
   */
  OLD,

  /**
   * Its disk is well ahead of the witnesses, so they cannot show that it is the latest. Its
   * replicas count as lost until leaders have brought them up to date, or an operator says to
   * resume.
   */
  UNVOUCHED
}
