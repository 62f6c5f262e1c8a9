package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import java.time.Duration;

/**
 * A timer that one leader may begin and another end. It runs in steps, and its owner logs how far
 * it has come after each. A step counts only if it is committed, which is before the next leader
 * reads the log. So no time is counted twice, and the timer is never early.
 *
 * <p>Steps grow with the leadership. A change of leader loses at most the shortest step or a fifth
 * of the leadership, and a leader that stays soon logs nothing but the ends.
 */
final class SteppedTimer {
  private static final int STEPS_IN_LEADERSHIP = 4;

  private final LeaderTimer leaderTimer;
  private final Duration length;
  private final Duration jitter;
  private final Duration shortestStep;
  private Duration elapsed = Duration.ZERO;

  /** How long the next step may be, if the end is not nearer. */
  private Duration stride = Duration.ZERO;

  /** Only a run that takes a single step is lengthened at random, by up to {@code jitter}. */
  SteppedTimer(LeaderTimer leaderTimer, Duration length, Duration jitter, Duration shortestStep) {
    this.leaderTimer = leaderTimer;
    this.length = length;
    this.jitter = jitter;
    this.shortestStep = shortestStep;
  }

  /** The length may have been set lower since this was logged. */
  void recover(long elapsedMillis) {
    elapsed = least(Duration.ofMillis(elapsedMillis), length);
  }

  long elapsedMillis() {
    return elapsed.toMillis();
  }

  void beginStep(Context context) {
    Duration step = step();
    context.setTimer(leaderTimer, step, step.equals(length) ? step.plus(jitter) : step);
  }

  /** Counts the step whose reminder has come. Returns whether it was the last of its run. */
  boolean endStep() {
    Duration step = step();
    elapsed = elapsed.plus(step);
    if (shortestStep.compareTo(length) < 0) {
      stride = least(stride.plus(step.dividedBy(STEPS_IN_LEADERSHIP)), length);
    }
    if (elapsed.compareTo(length) < 0) {
      return false;
    }
    elapsed = Duration.ZERO;
    return true;
  }

  private Duration step() {
    return least(stride.compareTo(shortestStep) > 0 ? stride : shortestStep, length.minus(elapsed));
  }

  private static Duration least(Duration one, Duration other) {
    return one.compareTo(other) < 0 ? one : other;
  }
}
