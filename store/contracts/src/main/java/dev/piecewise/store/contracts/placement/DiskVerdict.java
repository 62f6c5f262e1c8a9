package dev.piecewise.store.contracts.placement;

/** What a node has learned, since its start, by comparing its {@link DiskMark} with the record. */
public enum DiskVerdict {
  /** It has reached neither the directory nor the witness, so it elects nobody from its disk. */
  WAITING,
  /** Its disk holds the mark that is on record, or an operator has said to resume. */
  CURRENT,
  /**
   * Its disk is behind the record, or lacks the start that is on record. Each of its replicas
   * counts as lost until a leader has brought it up to date.
   */
  OLD
}
