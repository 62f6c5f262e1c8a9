package dev.piecewise.checker.conform;

import dev.piecewise.machine.Interface;
import java.util.List;

/**
 * What a model has to explain. All else in a recording is at most a hint to its {@link Guide}.
 *
 * @param machines the main interface of the real machines that the model stands for
 * @param visible the interfaces on which their messages count
 * @param stopsAreCrashes whether a machine that stops counts as a crash of its node
 */
public record Boundary(Interface<?> machines, List<Interface<?>> visible, boolean stopsAreCrashes) {
  public Boundary(Interface<?> machines, List<Interface<?>> visible) {
    this(machines, visible, false);
  }

  /** For machines that are stopped from outside, which their model knows only as a crash. */
  public Boundary withStopsAsCrashes() {
    return new Boundary(machines, visible, true);
  }

  boolean shows(RecordedStep recordedStep) {
    return recordedStep.kind() != RecordedStep.Kind.NOTED
        && recordedStep.machine().face().equals(machines)
        && (recordedStep.to() == null || visible.contains(recordedStep.to().face()));
  }
}
