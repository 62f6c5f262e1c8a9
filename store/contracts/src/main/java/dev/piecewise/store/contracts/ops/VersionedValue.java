package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Optional;

/**
 * All that operations can see of a key.
 *
 * @param value empty if the key is absent
 * @param version rises with every write, even of the same value, and with every deletion
 * @param omitted above 0 in an {@link #outline}: the length of the value that it stands for
 */
public record VersionedValue(Optional<Bytes> value, long version, int omitted) {
  /** A key that was never written. */
  public static final VersionedValue ABSENT = new VersionedValue(Optional.empty(), 0);

  public VersionedValue(Optional<Bytes> value, long version) {
    this(value, version, 0);
  }

  public boolean isPresent() {
    return value.isPresent();
  }

  public int length() {
    return omitted + value.orElse(Bytes.EMPTY).length();
  }

  /**
   * This cell without the bytes of its value, which must be no number. It does as well as the cell
   * for every operation that does not {@link OpEvaluator#examines examine} them.
   */
  public VersionedValue outline() {
    return new VersionedValue(Optional.of(Bytes.EMPTY), version, length());
  }

  public boolean isOutline() {
    return omitted > 0;
  }

  public VersionedValue withVersion(long other) {
    return new VersionedValue(value, other, omitted);
  }

  public VersionedValue holding(Bytes next) {
    return new VersionedValue(Optional.of(next), version + 1);
  }

  public VersionedValue emptied() {
    return new VersionedValue(Optional.empty(), version + 1);
  }
}
