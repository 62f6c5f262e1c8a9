package dev.piecewise.checker.world;

import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import java.util.ArrayDeque;
import java.util.List;

/** The steps of a run. Immutable, so runs that begin alike share their beginning. */
public final class History {
  public static final History EMPTY = new History(null, null, 0);

  private final History before;
  private final Step last;
  private final int length;

  private History(History before, Step last, int length) {
    this.before = before;
    this.last = last;
    this.length = length;
  }

  History then(Step step) {
    return new History(this, step, length + 1);
  }

  /** The same, except that the delivery at an index leaves its message in flight. */
  History duplicating(int index) {
    var later = new ArrayDeque<Step>();
    History changed = this;
    for (; changed.length > index; changed = changed.before) {
      later.addFirst(changed.last);
    }
    Step delivery = later.removeFirst();
    var copy = new Input.Duplicate(((Input.Deliver) delivery.input()).envelope());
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
    for (History each = this; each.length > 0; each = each.before) {
      steps[each.length - 1] = each.last;
    }
    return List.of(steps);
  }
}
