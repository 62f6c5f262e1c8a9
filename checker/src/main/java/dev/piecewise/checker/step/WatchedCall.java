package dev.piecewise.checker.step;

import dev.piecewise.checker.Violation;

/** One call of a user's code, as the watchdog of a {@link WorkerPool} sees it. */
public interface WatchedCall {
  /** What it means that this call never returns. */
  Violation hang(String detail);

  /** The step so far, or null if it is no step of a machine's run. */
  Step step();
}
