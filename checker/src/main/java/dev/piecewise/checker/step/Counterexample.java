package dev.piecewise.checker.step;

import dev.piecewise.checker.Violation;
import java.util.List;

/** Ends a search with a violation and the steps that lead to it. */
public final class Counterexample extends RuntimeException {
  public final transient Violation violation;
  public final transient List<Step> steps;

  public Counterexample(Violation violation, List<Step> steps) {
    super(violation.headline(), null, false, false);
    this.violation = violation;
    this.steps = List.copyOf(steps);
  }
}
