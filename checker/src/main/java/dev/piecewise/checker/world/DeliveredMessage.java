package dev.piecewise.checker.world;

import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.StepInput;

/**
 * A remote message that has been delivered.
 *
 * @param step the index of the delivery among its run's steps
 * @param question a hash of the kind of remote message that its target had last sent, or 0
 */
public record DeliveredMessage(EnabledStep message, int step, int question) {
  public static int questionOf(InFlightMessage sent) {
    return StepInput.kindOf(sent.message()).hashCode();
  }
}
