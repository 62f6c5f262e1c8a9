package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.StepInput;

/**
 * A numbered message.
 *
 * @param queue letters in flight are sorted by this: a local link's letters share one, and so keep
 *     their order, while each remote letter has its own
 */
record InternedMessage(
    int number,
    int queue,
    boolean remote,
    int slot,
    AddressOwner target,
    StepInput.Deliver delivery) {
  InFlightMessage envelope() {
    return delivery.envelope();
  }
}
