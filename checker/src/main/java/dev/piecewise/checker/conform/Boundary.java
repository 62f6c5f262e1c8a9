package dev.piecewise.checker.conform;

import dev.piecewise.machine.Interface;
import java.util.List;

/**
 * What a model has to explain. All else in a recording is at most a hint to its {@link Guide}.
 *
 * @param machines the main interface of the real machines that the model stands for
 * @param visible the interfaces on which their messages count
 */
public record Boundary(Interface<?> machines, List<Interface<?>> visible) {
  boolean shows(Entry entry) {
    return entry.kind() != Entry.Kind.NOTED
        && entry.machine().face().equals(machines)
        && (entry.to() == null || visible.contains(entry.to().face()));
  }
}
