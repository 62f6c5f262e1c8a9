package dev.piecewise.checker.step;

import java.util.List;

/** All the ways in which a model can explain a run so far. Equal ones are the same object. */
public interface Explanation {
  /**
   * The same after one more step.
   *
   * @throws Found if the model cannot do what the step did
   * @throws GaveUp if there are too many ways
   */
  Explanation after(List<Sighting> step);
}
