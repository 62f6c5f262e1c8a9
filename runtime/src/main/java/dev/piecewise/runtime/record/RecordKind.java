package dev.piecewise.runtime.record;

/** What a record says. Files hold the ordinals, so new kinds go at the end. */
public enum RecordKind {
  /** A machine is about to start. */
  STARTED,
  /** It is about to handle a message. */
  TOOK,
  /** It has sent a message, the first that is recorded of this handler. */
  SENT,
  /** The same handler has sent another. */
  SENT_TOO,
  STOPPED,
  /** Its process ended. This is never written: it follows from the end of a life. */
  CRASHED,
  /** The first frame from one life of a peer has come. */
  MET,
  /** A row of a starting state. */
  ROW,
  /** A machine has called {@code Context.note}. */
  NOTED
}
