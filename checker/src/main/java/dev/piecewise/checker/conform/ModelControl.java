package dev.piecewise.checker.conform;

/** What a {@link Guide} may do with its model. */
public interface ModelControl<M> {
  /** To look at. Changing it is for methods that can only make it stricter. */
  M model();

  /** Takes a step, or reports a violation if the model does not offer it. */
  void take(ModelAction modelAction);

  /** Takes a step if the model offers it, and says whether it did. */
  boolean tryTo(ModelAction modelAction);

  /** Delivers an earlier message again. Only for a remote one, which a network may duplicate. */
  void redeliver(RecordedStep taken);
}
