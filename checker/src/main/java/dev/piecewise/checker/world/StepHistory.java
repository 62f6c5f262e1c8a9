package dev.piecewise.checker.world;

import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import java.util.ArrayDeque;
import java.util.List;

/** The steps of a run. Immutable, so runs that begin alike share their beginning. */
public final class StepHistory {
  public static final StepHistory EMPTY = new StepHistory(null, null, 0);

  private final StepHistory before;
  private final Step last;
  private final int length;

  private StepHistory(StepHistory before, Step last, int length) {
    this.before = before;
    this.last = last;
    this.length = length;
  }

  public StepHistory then(Step step) {
    return new StepHistory(this, step, length + 1);
  }

  /** The same, except that the delivery at an index leaves its message in flight. */
  StepHistory duplicating(int index) {
    var later = new ArrayDeque<Step>();
    StepHistory changed = this;
    for (; changed.length > index; changed = changed.before) {
      later.addFirst(changed.last);
    }
    Step delivery = later.removeFirst();
    var copy = new StepInput.Duplicate(((StepInput.Deliver) delivery.input()).envelope());
    changed = changed.then(new Step(copy, delivery.choices(), delivery.cut()));
    for (Step step : later) {
      changed = changed.then(step);
    }
    return changed;
  }

  public int length() {
    return length;
  }

  public Step last() {
    return last;
  }

  public List<Step> steps() {
    var steps = new Step[length];
    for (StepHistory each = this; each.length > 0; each = each.before) {
      steps[each.length - 1] = each.last;
    }
    return List.of(steps);
  }
}
