package dev.piecewise.checker.world;

import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;

/**
 * A remote message that has been delivered.
 *
 * @param step the index of the delivery among its run's steps
 * @param question a hash of the kind of remote message that its target had last sent, or 0
 */
public record Delivered(Ready message, int step, int question) {
  public static int questionOf(Envelope sent) {
    return Input.kindOf(sent.message()).hashCode();
  }
}
