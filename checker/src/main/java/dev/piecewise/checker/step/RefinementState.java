package dev.piecewise.checker.step;

import java.util.List;

/** All the ways in which a model can explain a run so far. Equal ones are the same object. */
public interface RefinementState {
  /**
   * The same after one more step.
   *
   * @throws ViolationFound if the model cannot do what the step did
   * @throws SearchInconclusive if there are too many ways
   */
  RefinementState after(List<ObservedEvent> step);
}
