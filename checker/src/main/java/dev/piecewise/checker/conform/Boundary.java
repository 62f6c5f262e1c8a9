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
  boolean shows(RecordedStep recordedStep) {
    return recordedStep.kind() != RecordedStep.Kind.NOTED
        && recordedStep.machine().face().equals(machines)
        && (recordedStep.to() == null || visible.contains(recordedStep.to().face()));
  }
}
