package dev.piecewise.checker.drive;

import dev.piecewise.checker.Drivable;
import java.util.function.Function;

/**
 * Code to be driven.
 *
 * @param name what a violation blames
 * @param nodes they are numbered from 0
 * @param driver called once for each run, on many threads at once. Runs must share nothing that
 *     changes
 */
public record Library(String name, int nodes, Function<Run, ? extends Driver> driver)
    implements Drivable {
  public Library {
    if (nodes < 1) {
      throw new IllegalArgumentException("a library needs at least one node");
    }
  }
}
