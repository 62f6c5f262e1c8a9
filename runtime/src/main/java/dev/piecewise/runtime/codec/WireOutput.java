package dev.piecewise.runtime.codec;

import java.util.Arrays;

/** Writes the wire format into an array that grows. */
final class WireOutput {
  private static final int LONGEST_VARINT_BYTES = 10;

  private byte[] array;
  private int length;

  WireOutput(int capacity) {
    array = new byte[capacity];
  }

  byte[] array() {
    return array;
  }

  int length() {
    return length;
  }

  void clear() {
    length = 0;
  }

  /** Leaves room for so many bytes, and returns where. It may replace the array. */
  int reserve(int bytes) {
    ensureRoom(bytes);
    length += bytes;
    return length - bytes;
  }

  void varint(long number) {
    ensureRoom(LONGEST_VARINT_BYTES);
    byte[] bytes = array;
    int at = length;
    long rest = number;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    length = at + 1;
  }

  void signed(long number) {
    varint((number << 1) ^ (number >> 63));
  }

  /** A whole field, which is left out if it is zero. */
  void signedField(int tag, long number) {
    if (number != 0) {
      varint(tag);
      signed(number);
    }
  }

  void fixed32(int number) {
    int at = reserve(Integer.BYTES);
    array[at] = (byte) number;
    array[at + 1] = (byte) (number >> 8);
    array[at + 2] = (byte) (number >> 16);
    array[at + 3] = (byte) (number >> 24);
  }

  void fixed64(long number) {
    fixed32((int) number);
    fixed32((int) (number >> Integer.SIZE));
  }

  void delimited(byte[] bytes) {
    varint(bytes.length);
    raw(bytes);
  }

  void raw(byte[] bytes) {
    int at = reserve(bytes.length);
    System.arraycopy(bytes, 0, array, at, bytes.length);
  }

  private void ensureRoom(int bytes) {
    if (bytes > array.length - length) {
      grow((long) length + bytes);
    }
  }

  private void grow(long needed) {
    if (needed > Encoder.MAX_BYTES) {
      throw new IllegalArgumentException("a value is too large to encode");
    }
    array = Arrays.copyOf(array, Math.clamp(needed + needed / 2, 0, Encoder.MAX_BYTES));
  }
}
