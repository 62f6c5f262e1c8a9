package dev.piecewise.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Writes the wire format into an array that grows. */
final class WireOutput {
  static final int LONGEST_VARINT_BYTES = 10;

  /** The bit of each byte which says that a varint goes on. */
  static final long CONTINUED = 0x8080808080808080L;

  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] array;
  private int length;

  /** Where the value begins that {@link Encoder#MAX_BYTES} limits. */
  private int valueAt;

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
    valueAt = 0;
  }

  void truncate(int shorter) {
    length = shorter;
  }

  /** Says that what follows is a value by itself, and returns where it begins. */
  int beginValue() {
    valueAt = length;
    return length;
  }

  /** Leaves room for so many bytes, and returns where. It may replace the array. */
  int reserve(int bytes) {
    ensureRoom(bytes);
    length += bytes;
    return length - bytes;
  }

  void tag(int tag) {
    if (tag >= 0x80) {
      varint(tag);
    } else {
      int at = reserve(1);
      array[at] = (byte) tag;
    }
  }

  void nullElement() {
    tag(Tags.NULL_ELEMENT);
    varint(1);
  }

  void varint(long number) {
    ensureRoom(LONGEST_VARINT_BYTES);
    length = putVarint(array, length, number);
  }

  /** Returns where it ends. It has no loop, since the end of one is seldom predicted. */
  private static int putVarint(byte[] bytes, int at, long number) {
    long groups = (number & 0xfffffffL) | ((number & 0xfffffff0000000L) << 4);
    groups = (groups & 0x3fff00003fffL) | ((groups & 0xfffc0000fffc000L) << 2);
    groups = (groups & 0x7f007f007f007fL) | ((groups & 0x3f803f803f803f80L) << 1);
    if (number >>> 56 != 0) {
      return putLongVarint(bytes, at, groups, (byte) (number >>> 56));
    }
    int continued = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) >>> 3;
    LONG.set(bytes, at, groups | (CONTINUED & ((1L << (Byte.SIZE * continued)) - 1)));
    return at + continued + 1;
  }

  private static int putLongVarint(byte[] bytes, int at, long lowGroups, byte highest) {
    LONG.set(bytes, at, lowGroups | CONTINUED);
    bytes[at + Long.BYTES] = highest;
    bytes[at + Long.BYTES + 1] = 1;
    return at + Long.BYTES + 1 + ((highest & 0xff) >> 7);
  }

  void signed(long number) {
    varint(zigzag(number));
  }

  private static long zigzag(long number) {
    return (number << 1) ^ (number >> 63);
  }

  /** A whole field, which is left out if it is zero. */
  void signedField(int tag, long number) {
    if (number != 0) {
      ensureRoom(2 * LONGEST_VARINT_BYTES);
      byte[] bytes = array;
      int at = length;
      bytes[at] = (byte) tag;
      at = tag < 0x80 ? at + 1 : putVarint(bytes, at, tag);
      length = putVarint(bytes, at, zigzag(number));
    }
  }

  void fixed32(int number) {
    int at = reserve(Integer.BYTES);
    INT.set(array, at, number);
  }

  void fixed64(long number) {
    fixed32((int) number);
    fixed32((int) (number >> Integer.SIZE));
  }

  void delimited(byte[] bytes) {
    if (bytes.length < 0x80) {
      int at = reserve(1 + bytes.length);
      array[at] = (byte) bytes.length;
      System.arraycopy(bytes, 0, array, at + 1, bytes.length);
    } else {
      varint(bytes.length);
      raw(bytes);
    }
  }

  void bytes(Bytes value) {
    delimited(value.unwrap());
  }

  /** The field that says which type a value has. */
  void typeNumber(int number) {
    int at = reserve(1 + Integer.BYTES);
    array[at] = (byte) Tags.of(TypeSerializer.TYPE_FIELD, Tags.FIXED32);
    INT.set(array, at + 1, number);
  }

  /** Names are short and in ASCII, and then need no array of their own. */
  void string(String text) {
    int count = text.length();
    if (count < 0x80) {
      int at = reserve(1 + count);
      byte[] bytes = array;
      int highest = 0;
      bytes[at] = (byte) count;
      for (int i = 0; i < count; i++) {
        char next = text.charAt(i);
        highest |= next;
        bytes[at + 1 + i] = (byte) next;
      }
      if (highest < 0x80) {
        return;
      }
      length = at;
    }
    delimited(text.getBytes(UTF_8));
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
    int most = valueAt + Encoder.MAX_BYTES;
    if (needed > most) {
      throw new IllegalArgumentException("a value is too large to encode");
    }
    array = Arrays.copyOf(array, Math.clamp(needed + needed / 2, 0, most));
  }
}
