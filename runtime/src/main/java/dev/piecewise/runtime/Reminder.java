package dev.piecewise.runtime;

/**
 * One arming of a timer, suspicion or {@code soon}. It counts only while its machine still lists
 * this very object, so cancelling needs no search of the queues that it may have reached.
 */
final class Reminder implements Input {
  static final int NOWHERE = -1;

  final Cell cell;
  final Object value;

  long deadlineNanos;

  /** Its place in the {@link Timers}. */
  int heapIndex = NOWHERE;

  /** The node that {@link Suspicions} lists it under. */
  int watchedNode = NOWHERE;

  Reminder(Cell cell, Object value) {
    this.cell = cell;
    this.value = value;
  }
}
