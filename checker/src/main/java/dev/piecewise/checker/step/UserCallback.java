package dev.piecewise.checker.step;

import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.View;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.agent.Finding;
import dev.piecewise.checker.agent.NondeterminismDetector;
import java.util.function.Supplier;

/**
 * One call of a user's code that is no step: a predicate, a monitor or an offer. It may throw or
 * hang, as a handler may.
 *
 * @param what names the code, if that has to be reported
 */
public record UserCallback(Supplier<String> what, Supplier<String> piece) implements WatchedCall {
  /** Asks a predicate. Throws {@link ViolationFound} if that throws, or rests on a hash order. */
  public static boolean holds(Condition condition, View view) {
    var userCallback =
        new UserCallback(() -> "the predicate \"" + condition.name() + "\"", () -> "the check");
    Supplier<Boolean> test = () -> condition.predicate().test(view);
    // A library's run is watched as a whole, by its own steps.
    if (!(view instanceof StateView state)) {
      return userCallback.withoutWatchdog(test);
    }
    long walks = NondeterminismDetector.standInWalks();
    boolean holds = userCallback.call(test);
    if (NondeterminismDetector.standInWalks() != walks) {
      for (View other : ReorderedView.allOf(state)) {
        if (userCallback.call(() -> condition.predicate().test(other)) != holds) {
          throw ViolationFound.seesHashOrder(
              userCallback.what.get(), state.closedSystem.subjectName());
        }
      }
    }
    return holds;
  }

  /** Throws {@link ViolationFound} if the code throws. */
  public <T> T call(Supplier<T> code) {
    boolean outermost = !SearchWorker.isInCall();
    if (outermost) {
      SearchWorker.enter(this);
    }
    try {
      return withoutWatchdog(code);
    } finally {
      if (outermost) {
        SearchWorker.enter(null);
      }
    }
  }

  /** The same, but the watchdog for hangs is not told of it. */
  private <T> T withoutWatchdog(Supplier<T> code) {
    if (NondeterminismDetector.isWatching()) {
      return unwatched(code);
    }
    NondeterminismDetector.begin(null);
    T value;
    try {
      value = unwatched(code);
    } catch (RuntimeException | Error thrown) {
      requireNoFinding(thrown instanceof ViolationFound other ? other : null);
      throw thrown;
    }
    requireNoFinding(null);
    return value;
  }

  private void requireNoFinding(ViolationFound other) {
    Finding finding = NondeterminismDetector.end();
    if (finding != null) {
      throw ViolationFound.nondeterministic(finding, what.get(), piece.get(), other);
    }
  }

  /** For the checker's own work on a user's objects, which may throw as well. */
  <T> T unwatched(Supplier<T> code) {
    try {
      return code.get();
    } catch (CompositionError misuse) {
      throw misuse;
    } catch (RuntimeException | Error e) {
      throw ViolationFound.thrown(e, what.get(), piece.get());
    }
  }

  void run(Runnable code) {
    call(
        () -> {
          code.run();
          return null;
        });
  }

  @Override
  public Violation hang(String detail) {
    return new Violation(Violation.Kind.HANG, what.get() + " never returns", piece.get(), detail);
  }

  @Override
  public Step step() {
    return null;
  }
}
