package dev.piecewise.checker;

import java.util.Optional;

/**
 * How a trace went when it was run again.
 *
 * @param step the number, from 1, of the last step that was tried
 * @param violation what went wrong this time, which after a change of code may be something new
 * @param holds whether the run came just as before to its last step, took it with the same choices,
 *     and broke nothing. Any other run without a violation may merely have missed the bug
 * @param report the steps and the outcome, for people
 */
public record Replay(
    Outcome outcome, int step, Optional<Violation> violation, boolean holds, String report) {
  /** The ways a replay can end. */
  public enum Outcome {
    /** Every step did what it did before, and the same violation followed. */
    RECURRED,
    /** Some step was impossible, or did something else. */
    DIVERGED,
    /** Every step did what it did before, and nothing went wrong. */
    HELD,
    /** The checker cannot judge the run, or none of its steps is possible any more. */
    UNDECIDED
  }
}
