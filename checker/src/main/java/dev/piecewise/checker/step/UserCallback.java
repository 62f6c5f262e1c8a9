package dev.piecewise.checker.step;

import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.View;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.agent.Finding;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.machine.BrokenPromise;
import java.util.function.Supplier;

/**
 * One call of a user's code: a handler, a factory, a predicate, a monitor or an offer. It may
 * throw, hang, rest on the JVM, or catch what the checker or its own assertions throw.
 */
public final class UserCallback implements WatchedCall {
  private final Supplier<String> what;
  private final Supplier<String> piece;

  /** The first that was thrown into the code, or null. */
  private RuntimeException objection;

  /** Takes the names of the code and of its piece, in case they have to be reported. */
  public UserCallback(Supplier<String> what, Supplier<String> piece) {
    this.what = what;
    this.piece = piece;
  }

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
    return call(this, code);
  }

  /** The same, for a call that the watchdog is to know as another. */
  <T> T call(WatchedCall watchedCall, Supplier<T> code) {
    boolean outermost = !SearchWorker.isInCall();
    if (outermost) {
      SearchWorker.enter(watchedCall);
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

  /**
   * Notes an exception that the checker is about to throw into the code, and that a node would not.
   * The call then fails with it, even if the code catches it.
   */
  RuntimeException objecting(RuntimeException thrown) {
    objection = objection == null ? thrown : objection;
    return thrown;
  }

  /** For the checker's own work on a user's objects, which may throw as well. */
  <T> T unwatched(Supplier<T> code) {
    T value;
    try {
      value = BrokenPromise.despiteCatching(code);
    } catch (RuntimeException | Error e) {
      throw failure(objection == null ? e : objection);
    }
    if (objection != null) {
      throw failure(objection);
    }
    return value;
  }

  private RuntimeException failure(Throwable thrown) {
    return thrown instanceof CompositionError misuse
        ? misuse
        : ViolationFound.thrown(thrown, what.get(), piece.get());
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
