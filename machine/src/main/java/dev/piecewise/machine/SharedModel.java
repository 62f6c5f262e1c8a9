package dev.piecewise.machine;

import java.util.Optional;

/**
 * One model that answers at several addresses, as a replicated service does. In {@link #receive},
 * {@link Context#self()} is the address that the message was sent to. It outlives the crashes of
 * its nodes, and is told of them instead.
 */
public interface SharedModel<M> extends Machine<M>, Spontaneous {
  /** A node with one of this model's addresses crashed, and its local messages are lost. */
  void crashed(int node, Crash crash);

  /**
   * The refinement mapping: what this model says of a message. A real message and the model's are
   * compared by this. In every check, the model is given its inputs as they were sent. Erase only
   * what no model can predict, such as a random name, and hold the real values to their promises
   * with a monitor on the real piece. The answer must depend on the message alone: a check asks a
   * model that has taken no step.
   *
   * <p>A plan lets a model that overrides this stand in only with {@code assumingErasureHarmless}.
   * Conformance does as a check does, but a {@code GuidedValidator} asks the model that it steps.
   *
   * @return empty for a message of which the model says nothing, such as one that the real piece
   *     sends to itself on a public interface. The model is never given such an input.
   */
  default Optional<Object> abstractionOf(Object message) {
    return Optional.of(message);
  }
}
