package dev.piecewise.checker.drive;

import dev.piecewise.checker.Violation;
import java.util.function.Supplier;

/**
 * What a {@link Driver} tells the checker and asks of it. A failure is noted and not thrown, since
 * libraries catch what their callbacks throw. The run ends with the step.
 */
public interface Run {
  /** Ends the run with a violation. The promise must read the same in every run that breaks it. */
  void fail(Violation.Kind kind, String promise, String detail);

  /** States something that the library promises. */
  default void require(boolean holds, String promise) {
    if (!holds) {
      fail(Violation.Kind.ASSERTION, promise, "");
    }
  }

  /** A number below the bound, which the search picks and a trace keeps. Seed a Random with it. */
  int choose(int bound);

  /** Counts for {@link dev.piecewise.checker.Check#reachesMark}. */
  void mark(String name);

  /** Adds a line to this step in a trace. It is made only when a trace is. */
  void note(Supplier<String> line);
}
