package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Optional;

/**
 * All that operations can see of a key.
 *
 * @param value empty if the key is absent
 * @param version rises with every write, even of the same value, and with every deletion
 */
public record Cell(Optional<Bytes> value, long version) {
  /** A key that was never written. */
  public static final Cell ABSENT = new Cell(Optional.empty(), 0);

  public boolean isPresent() {
    return value.isPresent();
  }

  public Cell holding(Bytes next) {
    return new Cell(Optional.of(next), version + 1);
  }

  public Cell emptied() {
    return new Cell(Optional.empty(), version + 1);
  }
}
