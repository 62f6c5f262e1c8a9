package dev.piecewise.checker.step;

import java.util.List;

/**
 * One step of a run, with all that is needed to take it again.
 *
 * @param cut how many sends and creations happen before a crash cuts the handler, or {@link #WHOLE}
 */
public record Step(StepInput input, List<Integer> choices, int cut) {
  public static final int WHOLE = -1;

  public Step(StepInput input) {
    this(input, List.of(), WHOLE);
  }
}
