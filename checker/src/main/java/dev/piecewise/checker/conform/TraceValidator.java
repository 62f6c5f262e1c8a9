package dev.piecewise.checker.conform;

/**
 * A model that keeps up with a recording. A {@link SearchingValidator} one needs no help, and suits
 * a small model with little traffic. A {@link GuidedValidator} one keeps up with a busy service.
 */
public sealed interface TraceValidator
    permits GuidedValidator, SearchingValidator, TraceValidator.Stranded {
  /** What is checked, such as "the log of shard 7". It differs from every other follower's. */
  String name();

  /**
   * Takes the next entry.
   *
   * @throws ConformanceViolation if the model cannot do what the recording shows, or rejects an
   *     input
   * @throws ValidationInconclusive if it cannot tell
   */
  void follow(RecordedStep recordedStep);

  /**
   * Judges the entries that still wait, since no more will come.
   *
   * @throws ConformanceViolation as {@link #follow} does
   * @throws ValidationInconclusive if some remain unjudged
   */
  default void finish() {}

  /** How many messages the model has taken, or been seen to send. */
  long explained();

  /** How many of the latest entries cannot be judged until more is known of what came next. */
  default int waiting() {
    return 0;
  }

  /** Stands in for a follower whose starting state cannot be had. */
  record Stranded(String name, String why) implements TraceValidator {
    @Override
    public void follow(RecordedStep recordedStep) {
      throw new ValidationInconclusive(why);
    }

    @Override
    public long explained() {
      return 0;
    }
  }
}
