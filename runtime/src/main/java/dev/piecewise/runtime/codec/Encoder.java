package dev.piecewise.runtime.codec;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Encodes into an array that it reuses. Not thread-safe. */
public final class Encoder {
  /** No value may be larger than this when encoded. */
  public static final int MAX_BYTES = 128 << 20;

  private static final int FIRST_BYTES = 8 << 10;
  private static final int RETAINED_BYTES = 2 << 20;

  private final TypeSerializer anyValue;
  private byte[] array = new byte[FIRST_BYTES];
  private final ByteBuffer packingSpace = ByteBuffer.allocate(FIRST_BYTES);
  private int length;

  Encoder(TypeSerializer anyValue) {
    this.anyValue = anyValue;
  }

  /**
   * Puts a value at the start of {@link #array}, and returns its length.
   *
   * @throws IllegalArgumentException if it is too large, or holds a type that is not registered
   */
  public int encode(Object value) {
    if (array.length > RETAINED_BYTES && length <= RETAINED_BYTES) {
      array = new byte[RETAINED_BYTES];
    }
    while (true) {
      try {
        CodedOutputStream out = CodedOutputStream.newInstance(array);
        anyValue.write(out, value);
        length = out.getTotalBytesWritten();
        return length;
      } catch (CodedOutputStream.OutOfSpaceException e) {
        // Starting again now and then is cheaper than measuring every value first.
        if (array.length >= MAX_BYTES) {
          throw new IllegalArgumentException("a " + value.getClass() + " is too large", e);
        }
        array = new byte[Math.min(MAX_BYTES, 4 * array.length)];
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public byte[] encodeToArray(Object value) {
    int encoded = encode(value);
    return Arrays.copyOf(array, encoded);
  }

  TypeSerializer anyValue() {
    return anyValue;
  }

  ByteBuffer packingSpace() {
    return packingSpace.clear();
  }

  /** Holds the last value until the next is encoded. */
  public byte[] array() {
    return array;
  }
}
