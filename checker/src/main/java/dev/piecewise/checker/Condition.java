package dev.piecewise.checker;

import dev.piecewise.checker.step.Callback;
import dev.piecewise.checker.step.StateView;
import java.util.function.Predicate;

/** A named predicate on states. */
public record Condition(String name, Predicate<View> predicate) {
  public boolean holds(View view) {
    var callback = new Callback(() -> "the predicate \"" + name + "\"", () -> "the check");
    // A library's run is watched as a whole, by its own steps.
    return view instanceof StateView
        ? callback.call(() -> predicate.test(view))
        : callback.unwatched(() -> predicate.test(view));
  }
}
