package dev.piecewise.checker.conform;

/** What a {@link Guide} may do with its model. */
public interface Steering<M> {
  /** To look at. Changing it is for methods that can only make it stricter. */
  M model();

  /** Takes a step, or reports a violation if the model does not offer it. */
  void take(Move move);

  /** Takes a step if the model offers it, and says whether it did. */
  boolean tryTo(Move move);

  /** Delivers an earlier message again. Only for a remote one, which a network may duplicate. */
  void redeliver(Entry taken);
}
