package dev.piecewise.simulator;

import java.util.Locale;

/** A machine has thrown, or a promise is broken. The same seed fails in the same way. */
public final class SimulationFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  SimulationFailure(long seed, long atMicros, RuntimeException cause) {
    super(
        String.format(
            Locale.ROOT, "seed %d, at %.6f s: %s", seed, atMicros / 1e6, cause.getMessage()),
        cause);
  }
}
