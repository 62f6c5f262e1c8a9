package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.Optional;

/**
 * All that operations can see of a key.
 *
 * @param value empty if the key is absent
 * @param version rises with every write, even of the same value, and with every deletion
 * @param omitted above 0 in an {@link #outline}: the length of the value that it stands for. Below
 *     0 if the value spells a {@link StreamHead}, so that strings pay nothing for a type
 * @param expiry it outlasts every write but those that replace or delete the value
 */
public record VersionedValue(
    Optional<Bytes> value, long version, int omitted, Optional<Expiry> expiry) {
  /** A key that was never written. */
  public static final VersionedValue ABSENT = new VersionedValue(Optional.empty(), 0);

  private static final int STREAM = -1;

  public VersionedValue(Optional<Bytes> value, long version) {
    this(value, version, 0, Optional.empty());
  }

  public boolean isPresent() {
    return value.isPresent();
  }

  public boolean isStream() {
    return omitted == STREAM;
  }

  /** Only if it {@link #isStream}. */
  public StreamHead stream() {
    Require.that(isStream(), "only a stream has a head");
    return StreamHead.decode(value.orElseThrow());
  }

  /** That of a string, or 0. */
  public int length() {
    return isStream() ? 0 : omitted + value.orElse(Bytes.EMPTY).length();
  }

  /**
   * This cell without the bytes of its value, which must be no number. It does as well as the cell
   * for every operation that does not {@link OpEvaluator#examines examine} them.
   */
  public VersionedValue outline() {
    return new VersionedValue(Optional.of(Bytes.EMPTY), version, length(), expiry);
  }

  boolean has(Bytes expected) {
    return value.isPresent() && value.get().equals(expected);
  }

  /** Whether its number goes to another key when it ends. */
  public boolean isHold() {
    return expiry.isPresent() && expiry.get().returnTo().isPresent();
  }

  boolean isVoidedHold() {
    return isHold() && endMillis() == Expiry.AT_ONCE;
  }

  /** {@link Expiry#NEVER} if it has no expiry. */
  public long endMillis() {
    return expiry.isPresent() ? expiry.get().atMillis() : Expiry.NEVER;
  }

  public boolean isOutline() {
    return omitted > 0;
  }

  public VersionedValue withVersion(long other) {
    return new VersionedValue(value, other, omitted, expiry);
  }

  public VersionedValue holding(Bytes next) {
    return new VersionedValue(Optional.of(next), version + 1, 0, expiry);
  }

  public VersionedValue replacedBy(Bytes next) {
    return new VersionedValue(Optional.of(next), version + 1);
  }

  /** The same cell with the bytes of its value, which an outline lacks. */
  public VersionedValue filledWith(Bytes bytes) {
    return new VersionedValue(Optional.of(bytes), version, 0, expiry);
  }

  public VersionedValue expiring(Optional<Expiry> next) {
    return new VersionedValue(value, version + 1, omitted, next);
  }

  public VersionedValue holding(StreamHead next) {
    return new VersionedValue(Optional.of(next.encode()), version + 1, STREAM, Optional.empty());
  }

  public VersionedValue emptied() {
    return new VersionedValue(Optional.empty(), version + 1);
  }
}
