package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Route;

/**
 * A numbered message.
 *
 * @param queue letters in flight are sorted by this: a local link's letters share one, and so keep
 *     their order, while each remote letter has its own
 */
record Letter(
    int number, int queue, boolean remote, int slot, Route target, Input.Deliver delivery) {
  Envelope envelope() {
    return delivery.envelope();
  }
}
