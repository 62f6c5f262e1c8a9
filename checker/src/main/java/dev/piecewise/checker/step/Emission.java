package dev.piecewise.checker.step;

import dev.piecewise.checker.value.Values;

/**
 * A send or a creation.
 *
 * @param envelope null for a creation
 * @param node where it comes from
 * @param part who made it
 */
public record Emission(AddressOwner target, InFlightMessage envelope, int node, int part) {
  @Override
  public String toString() {
    return envelope == null
        ? "create " + target.address()
        : "send " + Values.render(envelope.message()) + " to " + envelope.to();
  }
}
