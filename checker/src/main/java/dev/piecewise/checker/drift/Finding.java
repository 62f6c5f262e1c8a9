package dev.piecewise.checker.drift;

import java.util.Optional;
import java.nio.file.Path;
/**
 * One thing that was learned about a violation.
 *
 * @param text a few lines for people
 * @param trace a run that shows it, and replays
 */
public record Finding(Kind kind, String text, Optional<Path> trace) {
  /** What there is to learn. */
  public enum Kind {
    /** A promise also breaks with real neighbours in the place of the check's models. */
    CONFIRMED,
    /** Real neighbours did all that the models did, but the promise cannot be tested on them. */
    FOLLOWED,
    /** A real neighbour could not be steered through a step of its model. */
    TOO_LOOSE,
    /** Steering was given too little time, or could not tell. */
    UNDECIDED,
    /** A model cannot do what its own piece does: it is too strict, or else the piece is wrong. */
    TOO_STRICT
  }
}
