package dev.piecewise.checker;

import java.util.function.Predicate;

/**
 * A named predicate on states.
 *
 * @param outage for a promise of progress, the fault that lasts meanwhile
 */
public record Condition(String name, Predicate<View> predicate, Outage outage) {
  public Condition(String name, Predicate<View> predicate) {
    this(name, predicate, Outage.NONE);
  }
}
