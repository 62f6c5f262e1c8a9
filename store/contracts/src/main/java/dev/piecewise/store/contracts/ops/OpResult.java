package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Optional;

/** What an {@link Op} that held gives back. */
public sealed interface OpResult {
  OpResult DONE = new Done();

  /** From an operation that has nothing to tell. */
  record Done() implements OpResult {}

  /** A key's value, or empty if it is absent. */
  record Value(Optional<Bytes> value) implements OpResult {}

  record Count(long number) implements OpResult {}
}
