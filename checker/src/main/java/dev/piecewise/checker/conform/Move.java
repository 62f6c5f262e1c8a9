package dev.piecewise.checker.conform;

import dev.piecewise.machine.Actions;
import java.util.List;
import java.util.Set;

/**
 * One step of a model, by its name.
 *
 * @param topics what {@link Actions#among} has to let through for the step to be offered
 * @param choices the answers to its first choices, in order
 * @param preferred at any later choice, the option that is among these is taken, or else the first
 */
public record Move(String name, List<?> topics, List<?> choices, Set<?> preferred) {
  public static Move of(String name, Object... topics) {
    return new Move(name, List.of(topics), List.of(), Set.of());
  }

  public Move choosing(Object... options) {
    return new Move(name, topics, List.of(options), preferred);
  }

  public Move preferring(Set<?> options) {
    return new Move(name, topics, choices, options);
  }
}
