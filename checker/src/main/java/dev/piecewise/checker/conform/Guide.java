package dev.piecewise.checker.conform;

/**
 * Says which of a model's steps explain a recording, so that nothing has to be searched. It may use
 * anything in the recording, hidden messages and the near future included.
 *
 * <p>A guide is not trusted. It can take only steps that the model offers, and what they send must
 * be what was recorded. So a wrong guide raises a false alarm, and never hides a true one.
 *
 * <p>It is written into excerpts along with its model, so it keeps no lambdas in its fields.
 */
public interface Guide<M> {
  /** Sees each entry as it comes, which may be before earlier ones have been followed. */
  default void foresee(RecordedStep recordedStep) {}

  /**
   * Learns that nothing more will come. A guide that looks ahead should now be ready for every
   * entry, and leave open what has not ended. If it is not, the check is inconclusive.
   */
  default void foreseeEnd() {}

  /** Whether enough of the future has been seen to follow this entry. */
  default boolean isReadyFor(RecordedStep recordedStep) {
    return true;
  }

  /** Takes any hidden steps, and then the one that sends this entry's message. */
  void explain(RecordedStep sent, ModelControl<M> modelControl);

  /** Sees each entry once it has been followed, and may take hidden steps. */
  default void notice(RecordedStep recordedStep, ModelControl<M> modelControl) {}
}
