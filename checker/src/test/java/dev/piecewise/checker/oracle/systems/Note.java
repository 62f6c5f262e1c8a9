package dev.piecewise.checker.oracle.systems;

import dev.piecewise.machine.Ref;
import java.util.Optional;

/** The only message: a ping or a pong, which may hand on a reference. */
public record Note(Trigger kind, Optional<Ref<?>> carried) {
  @Override
  public String toString() {
    return kind + carried.map(ref -> "(" + ref + ")").orElse("");
  }
}
