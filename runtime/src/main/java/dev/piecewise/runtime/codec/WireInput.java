package dev.piecewise.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import java.util.Arrays;
import java.util.Objects;

/** Reads the wire format from part of an array, and throws {@link MalformedValue} if it is not. */
final class WireInput {
  private final byte[] array;
  private final int end;
  private int position;
  private int tag;
  private int depth;

  WireInput(byte[] array, int offset, int length) {
    this.array = array;
    position = Objects.checkFromIndexSize(offset, length, array.length);
    end = offset + length;
  }

  /** The last one that was read. */
  int tag() {
    return tag;
  }

  int nextTag() {
    if (position < end && array[position] >= Tags.of(1, 0)) {
      tag = array[position++];
    } else {
      tag = position == end ? Tags.NONE : longTag();
    }
    return tag;
  }

  private int longTag() {
    long found = varint();
    if (found < Tags.of(1, 0) || found > Integer.MAX_VALUE) {
      throw new MalformedValue("a tag has no field");
    }
    return (int) found;
  }

  void expectTag(int field, int wireType) {
    if (nextTag() != Tags.of(field, wireType)) {
      throw new MalformedValue("a field is missing");
    }
  }

  void expectEnd() {
    if (!Tags.isEnd(nextTag())) {
      throw new MalformedValue("a value goes on past its end");
    }
  }

  void enterGroup() {
    if (++depth > TypeSerializer.MAX_DEPTH) {
      throw new MalformedValue("values are nested too deeply");
    }
  }

  /** The last tag must be the one that ends the group. */
  void leaveGroup(int startTag) {
    if (tag != Tags.endOf(startTag)) {
      throw new MalformedValue("a group does not end");
    }
    depth--;
  }

  /** Reads the value of the last tag, which is not that of a container's usual elements. */
  void nullElement() {
    if (tag != Tags.NULL_ELEMENT || varint() == 0) {
      throw new MalformedValue("a container has a stray field");
    }
  }

  boolean isAtEnd() {
    return Tags.isEnd(tag);
  }

  long varint() {
    int at = position;
    if (end - at < WireOutput.LONGEST_VARINT_BYTES) {
      return varintByBytes();
    }
    long word = (long) WireOutput.LONG.get(array, at);
    long lastBytes = ~word & WireOutput.CONTINUED;
    long groups = word & (lastBytes ^ (lastBytes - 1));
    groups = (groups & 0x7f007f007f007fL) | ((groups & 0x7f007f007f007f00L) >>> 1);
    groups = (groups & 0x3fff00003fffL) | ((groups & 0x3fff00003fff0000L) >>> 2);
    groups = (groups & 0xfffffffL) | ((groups & 0xfffffff00000000L) >>> 4);
    if (lastBytes == 0) {
      return groups | highestByte(at + Long.BYTES);
    }
    position = at + (Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1;
    return groups;
  }

  /** Reads the ninth byte of a varint, and the tenth if it has one. */
  private long highestByte(int at) {
    long ninth = array[at];
    long tenth = array[at + 1] & (ninth >> 7);
    if (tenth < 0) {
      throw new MalformedValue("a number does not end");
    }
    position = at + 1 + (int) (ninth >>> 63);
    return ((ninth & 0x7f) << 56) | (tenth << 63);
  }

  private long varintByBytes() {
    long number = 0;
    for (int at = position, shift = 0; at < end && shift < Long.SIZE; shift += 7) {
      byte next = array[at++];
      number |= (next & 0x7fL) << shift;
      if (next >= 0) {
        position = at;
        return number;
      }
    }
    throw new MalformedValue("a number does not end");
  }

  long signed() {
    long zigzag = varint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** If the last tag is this one, reads its number and the tag after it. Otherwise it is zero. */
  long signedField(int expectedTag) {
    if (tag != expectedTag) {
      return 0;
    }
    long number = signed();
    nextTag();
    return number;
  }

  int fixed32() {
    return (int) WireOutput.INT.get(array, take(Integer.BYTES));
  }

  long fixed64() {
    return Integer.toUnsignedLong(fixed32()) | (long) fixed32() << Integer.SIZE;
  }

  byte[] delimited() {
    int at = take(varint());
    return Arrays.copyOfRange(array, at, position);
  }

  Bytes bytes() {
    return Bytes.wrap(delimited());
  }

  String string() {
    int at = take(varint());
    return new String(array, at, position - at, UTF_8);
  }

  /**
   * Reads a string if it is a number below 10,000 as {@link Integer#toString} writes it. Otherwise
   * it reads nothing, and returns -1.
   */
  int decimal() {
    int digits = position < end ? array[position] : 0;
    int at = position + 1;
    if (digits < 1 || digits > 4 || digits > end - at || (digits > 1 && array[at] == '0')) {
      return -1;
    }
    int number = 0;
    for (int last = at + digits; at < last; at++) {
      int digit = array[at] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      number = 10 * number + digit;
    }
    position = at;
    return number;
  }

  /** Passes over the value of the last tag. */
  void skipValue() {
    switch (Tags.wireType(tag)) {
      case Tags.VARINT -> varint();
      case Tags.FIXED32 -> take(Integer.BYTES);
      case Tags.FIXED64 -> take(Long.BYTES);
      case Tags.LENGTH_DELIMITED -> take(varint());
      case Tags.START_GROUP -> {
        int start = tag;
        enterGroup();
        while (!Tags.isEnd(nextTag())) {
          skipValue();
        }
        leaveGroup(start);
      }
      default -> throw new MalformedValue("a tag has no wire type");
    }
  }

  /** If the last tag is of this field, passes over its value and reads the tag after it. */
  void skipField(int field) {
    if (Tags.field(tag) == field && !Tags.isEnd(tag)) {
      skipValue();
      nextTag();
    }
  }

  /** Passes over the fields that a later version has added after this one, from the last tag on. */
  void skipFieldsAfter(int field) {
    for (; !Tags.isEnd(tag); nextTag()) {
      if (Tags.field(tag) <= field) {
        throw new MalformedValue("a field is out of place, or of another type");
      }
      skipValue();
    }
  }

  /** Moves past so many bytes, and returns where they begin. */
  private int take(long bytes) {
    if (bytes < 0 || bytes > end - position) {
      throw new MalformedValue("a value is cut short");
    }
    position += (int) bytes;
    return position - (int) bytes;
  }
}
