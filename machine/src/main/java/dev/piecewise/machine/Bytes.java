package dev.piecewise.machine;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** An immutable string of bytes, ordered as unsigned bytes are. */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  private final byte[] bytes;
  private int hash;

  private Bytes(byte[] bytes) {
    this.bytes = bytes;
  }

  public static Bytes of(String text) {
    return new Bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Eight bytes, most significant first, so that numbers from 0 up keep their order. */
  public static Bytes ofLong(long number) {
    return new Bytes(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  /** Takes over an array, which the caller must never change again. */
  public static Bytes wrap(byte[] owned) {
    return new Bytes(owned);
  }

  public int length() {
    return bytes.length;
  }

  /** The byte at an index, from 0 to 255. */
  public int at(int index) {
    return bytes[index] & 0xff;
  }

  public long longAt(int index) {
    return ByteBuffer.wrap(bytes).getLong(index);
  }

  public Bytes slice(int from, int to) {
    return new Bytes(Arrays.copyOfRange(bytes, from, to));
  }

  public Bytes concat(Bytes tail) {
    byte[] joined = Arrays.copyOf(bytes, bytes.length + tail.bytes.length);
    System.arraycopy(tail.bytes, 0, joined, bytes.length, tail.bytes.length);
    return new Bytes(joined);
  }

  /** The array itself, for I/O without a copy. The caller must not change it. */
  public byte[] unwrap() {
    return bytes;
  }

  public String utf8() {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Bytes that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      hash = Arrays.hashCode(bytes);
    }
    return hash;
  }

  /** Quoted, with everything but plain ASCII escaped. */
  @Override
  public String toString() {
    var text = new StringBuilder("'");
    for (byte each : bytes) {
      if (each >= ' ' && each <= '~' && each != '\'' && each != '\\') {
        text.append((char) each);
      } else {
        text.append("\\x%02x".formatted(each & 0xff));
      }
    }
    return text.append('\'').toString();
  }
}
