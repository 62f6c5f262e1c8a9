package dev.piecewise.checker.oracle.systems;

import dev.piecewise.checker.oracle.systems.Effect.Later;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Optional;

/** All that a {@link Puppet} remembers between steps. */
public record Memory(int phase, boolean flag, Optional<Ref<?>> acquaintance, List<Later> agenda) {
  public static final Memory BLANK = new Memory(0, false, Optional.empty(), List.of());
}
