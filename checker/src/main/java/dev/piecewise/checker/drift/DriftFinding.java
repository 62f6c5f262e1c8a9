package dev.piecewise.checker.drift;

import java.nio.file.Path;
import java.util.Optional;

/**
 * One thing that was learned about a violation.
 *
 * @param text a few lines for people
 * @param trace a run that shows it, and replays
 */
public record DriftFinding(Kind kind, String text, String blames, Optional<Path> trace) {
  /** What there is to learn. */
  public enum Kind {
    /** The same promise breaks with real neighbours in the place of the check's models. */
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

  static DriftFinding undecided(String why, String blames) {
    return new DriftFinding(
        Kind.UNDECIDED,
        "not tried on real code to the end: " + why + ".",
        blames,
        Optional.empty());
  }

  /** A run in which the model breaks its own assertion does not, however well it is followed. */
  boolean clears(String model) {
    return (trace.isPresent() || kind == Kind.FOLLOWED) && !blames.equals(model);
  }

  DriftFinding adding(String line) {
    return new DriftFinding(kind, text + "\n" + line, blames, trace);
  }
}
