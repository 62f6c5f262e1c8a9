package dev.piecewise.runtime.codec;

import java.util.Arrays;

/** Encodes into an array that it reuses. Not thread-safe. */
public final class Encoder {
  /** No value may be larger than this when encoded. */
  public static final int MAX_BYTES = 128 << 20;

  private static final int FIRST_BYTES = 8 << 10;
  private static final int RETAINED_BYTES = 2 << 20;

  private final TypeSerializer anyValue;
  private WireOutput out = new WireOutput(FIRST_BYTES);

  Encoder(TypeSerializer anyValue) {
    this.anyValue = anyValue;
  }

  /**
   * Puts a value at the start of {@link #array}, and returns its length.
   *
   * @throws IllegalArgumentException if it is too large, or holds a type that is not registered
   */
  public int encode(Object value) {
    anyValue.write(begin(), value);
    return out.length();
  }

  public byte[] encodeToArray(Object value) {
    int length = encode(value);
    return Arrays.copyOf(array(), length);
  }

  /** Holds the last value until the next is encoded. */
  public byte[] array() {
    return out.array();
  }

  TypeSerializer anyValue() {
    return anyValue;
  }

  /** An empty output. A large array is kept only for as long as large values keep coming. */
  WireOutput begin() {
    if (out.array().length > RETAINED_BYTES && out.length() <= RETAINED_BYTES) {
      out = new WireOutput(RETAINED_BYTES);
    }
    out.clear();
    return out;
  }
}
