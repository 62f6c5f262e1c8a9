package dev.piecewise.runtime;

/**
 * One arming of a timer, suspicion or {@code soon}. It counts only while its machine still lists
 * this very object, so cancelling needs no search of the queues that it may have reached.
 */
final class TimerEvent implements LoopTask {
  static final int NOWHERE = -1;

  final MachineInstance machineInstance;
  final Object value;

  long deadlineNanos;

  /** Its place in the {@link Timers}. */
  int heapIndex = NOWHERE;

  /** The node that {@link SuspicionWaiters} lists it under. */
  int watchedNode = NOWHERE;

  TimerEvent(MachineInstance machineInstance, Object value) {
    this.machineInstance = machineInstance;
    this.value = value;
  }
}
