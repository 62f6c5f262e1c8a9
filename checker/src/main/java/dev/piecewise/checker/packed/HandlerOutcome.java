package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.ViolationFound;
import java.util.List;

/**
 * One way that a handler ends, from one state of its machine on one input.
 *
 * @param seen what the step has shown before each effect, and last what it shows in all
 * @param inert whether nothing at all happened
 * @param failure null unless the handler broke a promise
 */
@SuppressWarnings("ArrayRecordComponent") // Read in the innermost loop, and never compared.
record HandlerOutcome(
    List<Integer> choices,
    LocalState after,
    Effect[] effects,
    Observation[] seen,
    boolean inert,
    SleepSetReduction.Footprint footprint,
    ViolationFound failure) {
  /**
   * A send or a creation.
   *
   * @param letter null for a creation
   * @param leaves whether it goes to a neighbour of a model that runs alone
   * @param worthCutting whether a crash just before it differs from a crash some time after it
   */
  record Effect(
      AddressOwner target,
      InternedMessage letter,
      int node,
      boolean leaves,
      boolean worthCutting) {}

  static HandlerOutcome failed(List<Integer> choices, ViolationFound failure) {
    return new HandlerOutcome(choices, null, null, null, false, null, failure);
  }
}
