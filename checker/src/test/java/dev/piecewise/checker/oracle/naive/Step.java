package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.naive.Happening.Crashed;
import java.util.List;
import java.util.Optional;

/** One way on from a state. If a handler's assertion failed, it is broken and leads nowhere. */
record Step(Cause cause, List<Happening> happenings, World after, boolean broken) {
  Optional<Crashed> crash() {
    return !happenings.isEmpty() && happenings.getLast() instanceof Crashed crashed
        ? Optional.of(crashed)
        : Optional.empty();
  }
}
