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
public record ModelAction(String name, List<?> topics, List<?> choices, Set<?> preferred) {
  public static ModelAction of(String name, Object... topics) {
    return new ModelAction(name, List.of(topics), List.of(), Set.of());
  }

  public ModelAction choosing(Object... options) {
    return new ModelAction(name, topics, List.of(options), preferred);
  }

  public ModelAction preferring(Set<?> options) {
    return new ModelAction(name, topics, choices, options);
  }
}
