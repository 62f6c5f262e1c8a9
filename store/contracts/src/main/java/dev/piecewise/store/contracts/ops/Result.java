package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Optional;

/** What an {@link Op} that held gives back. */
public sealed interface Result {
  Result DONE = new Done();

  /** From an operation that has nothing to tell. */
  record Done() implements Result {}

  /** A key's value, or empty if it is absent. */
  record Value(Optional<Bytes> value) implements Result {}

  record Count(long number) implements Result {}
}
