package dev.piecewise.checker;

import dev.piecewise.checker.step.StateView;
import dev.piecewise.checker.step.UserCallback;
import java.util.function.Predicate;

/** A named predicate on states. */
public record Condition(String name, Predicate<View> predicate) {
  public boolean holds(View view) {
    var userCallback = new UserCallback(() -> "the predicate \"" + name + "\"", () -> "the check");
    // A library's run is watched as a whole, by its own steps.
    return view instanceof StateView
        ? userCallback.call(() -> predicate.test(view))
        : userCallback.withoutWatchdog(() -> predicate.test(view));
  }
}
