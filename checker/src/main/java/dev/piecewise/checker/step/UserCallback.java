package dev.piecewise.checker.step;

import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Violation;
import java.util.function.Supplier;

/**
 * One call of a user's code that is no step: a predicate, a monitor or an offer. It may throw or
 * hang, as a handler may.
 *
 * @param what names the code, if that has to be reported
 */
public record UserCallback(Supplier<String> what, Supplier<String> piece) implements WatchedCall {
  /** Throws {@link ViolationFound} if the code throws. */
  public <T> T call(Supplier<T> code) {
    boolean outermost = !SearchWorker.isInCall();
    if (outermost) {
      SearchWorker.enter(this);
    }
    try {
      return unwatched(code);
    } finally {
      if (outermost) {
        SearchWorker.enter(null);
      }
    }
  }

  public <T> T unwatched(Supplier<T> code) {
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
