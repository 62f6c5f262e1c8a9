package dev.piecewise.checker;

import dev.piecewise.checker.step.Found;
import java.util.function.Predicate;

/** A named predicate on states. */
public record Condition(String name, Predicate<View> predicate) {
  public boolean holds(View view) {
    try {
      return predicate.test(view);
    } catch (CompositionError misuse) {
      throw misuse;
    } catch (RuntimeException | AssertionError e) {
      throw Found.thrown(e, "the predicate \"" + name + "\"", "the check");
    }
  }
}
