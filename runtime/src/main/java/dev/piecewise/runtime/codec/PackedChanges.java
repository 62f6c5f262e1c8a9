package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A list of changes that is encoded once, and from then on sent, logged and applied as bytes. It is
 * decoded only if someone looks inside.
 *
 * <p>Each change is a header with two lengths, and two strings: a key and its value, which is empty
 * for a deletion; or the ends of a range, with the second length complemented.
 *
 * <pre>
 * short header: first(1) second(2)
 * long header:  0xff first(4) second(4)
 * </pre>
 */
public final class PackedChanges extends AbstractList<Disk.Change> {
  private static final int SHORT_HEADER_BYTES = 3;
  private static final int LONG_HEADER_BYTES = 1 + 2 * Integer.BYTES;
  private static final int LONG_MARK = 0xff;
  private static final VarHandle SHORT =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** Is given the changes in order. The array is not its own. */
  public interface Visitor {
    /** The value follows the key, and is empty if the row is deleted. */
    void row(byte[] bytes, int keyAt, int keyLength, int valueLength);

    void deleteRange(Bytes from, Bytes to);
  }

  private final TypeSerializer anyValue;
  private final byte[] bytes;
  private final int size;

  /** Racing threads would each decode an equal list. */
  private List<Disk.Change> decoded;

  private PackedChanges(TypeSerializer anyValue, byte[] bytes, int size) {
    this.anyValue = anyValue;
    this.bytes = bytes;
    this.size = size;
  }

  public static PackedChanges of(List<? extends Disk.Change> changes, Encoder encoder) {
    WireOutput out = encoder.begin();
    for (Disk.Change change : changes) {
      int header = out.reserve(SHORT_HEADER_BYTES);
      switch (change) {
        case Disk.Put(Bytes key, Object value) -> {
          out.raw(key.unwrap());
          int valueAt = out.length();
          encoder.anyValue().write(out, value);
          setHeader(out, header, key.length(), out.length() - valueAt);
        }
        case Disk.Delete(Bytes key) -> {
          out.raw(key.unwrap());
          setHeader(out, header, key.length(), 0);
        }
        case Disk.DeleteRange(Bytes from, Bytes to) -> {
          out.raw(from.unwrap());
          out.raw(to.unwrap());
          setHeader(out, header, from.length(), ~to.length());
        }
      }
    }
    byte[] bytes = Arrays.copyOf(out.array(), out.length());
    return new PackedChanges(encoder.anyValue(), bytes, changes.size());
  }

  /** Packs puts whose values are encoded already. It has the encoder to itself meanwhile. */
  public static final class Builder {
    private final Encoder encoder;
    private final WireOutput out;
    private int size;

    public Builder(Encoder encoder) {
      this.encoder = encoder;
      out = encoder.begin();
    }

    /** Takes the first bytes of each array. */
    public void put(byte[] key, int keyLength, byte[] value, int valueLength) {
      int header = out.reserve(SHORT_HEADER_BYTES + keyLength + valueLength);
      System.arraycopy(key, 0, out.array(), header + SHORT_HEADER_BYTES, keyLength);
      System.arraycopy(value, 0, out.array(), header + SHORT_HEADER_BYTES + keyLength, valueLength);
      setHeader(out, header, keyLength, valueLength);
      size++;
    }

    public int bytes() {
      return out.length();
    }

    public PackedChanges build() {
      return new PackedChanges(encoder.anyValue(), Arrays.copyOf(out.array(), out.length()), size);
    }
  }

  /** The change ends the output, and has room for a short header. */
  private static void setHeader(WireOutput out, int at, int first, int second) {
    if (first < LONG_MARK && second == (short) second) {
      out.array()[at] = (byte) first;
      SHORT.set(out.array(), at + 1, (short) second);
    } else {
      int stringsAt = at + SHORT_HEADER_BYTES;
      int end = out.reserve(LONG_HEADER_BYTES - SHORT_HEADER_BYTES);
      byte[] array = out.array();
      System.arraycopy(array, stringsAt, array, at + LONG_HEADER_BYTES, end - stringsAt);
      array[at] = (byte) LONG_MARK;
      INT.set(array, at + 1, first);
      INT.set(array, at + 1 + Integer.BYTES, second);
    }
  }

  private static boolean isLong(byte[] bytes, int at) {
    return bytes[at] == (byte) LONG_MARK;
  }

  private static int headerBytesAt(byte[] bytes, int at) {
    return isLong(bytes, at) ? LONG_HEADER_BYTES : SHORT_HEADER_BYTES;
  }

  private static int firstAt(byte[] bytes, int at) {
    return isLong(bytes, at) ? (int) INT.get(bytes, at + 1) : bytes[at] & 0xff;
  }

  private static int secondAt(byte[] bytes, int at) {
    return isLong(bytes, at)
        ? (int) INT.get(bytes, at + 1 + Integer.BYTES)
        : (short) SHORT.get(bytes, at + 1);
  }

  /** Vets the lengths, but not the values. */
  static PackedChanges read(TypeSerializer anyValue, byte[] bytes) {
    int size = 0;
    for (int at = 0; at < bytes.length; size++) {
      int stringsAt = endOfHeader(bytes, at, headerBytesAt(bytes, at));
      at = endOfChange(bytes, stringsAt, firstAt(bytes, at), secondAt(bytes, at));
    }
    return new PackedChanges(anyValue, bytes, size);
  }

  /** Gives its mark to each header of a list that has only long ones, without marks. */
  static byte[] upgraded(byte[] old) {
    var marked = new ByteArrayOutputStream(old.length);
    for (int at = 0; at < old.length; ) {
      int stringsAt = endOfHeader(old, at, LONG_HEADER_BYTES - 1);
      int second = (int) INT.get(old, at + Integer.BYTES);
      int end = endOfChange(old, stringsAt, (int) INT.get(old, at), second);
      marked.write(LONG_MARK);
      marked.write(old, at, end - at);
      at = end;
    }
    return marked.toByteArray();
  }

  private static int endOfHeader(byte[] bytes, int at, int headerBytes) {
    if (headerBytes > bytes.length - at) {
      throw new MalformedValue("a packed list ends within a change");
    }
    return at + headerBytes;
  }

  private static int endOfChange(byte[] bytes, int stringsAt, int first, int second) {
    long length = (long) first + Math.max(second, ~second);
    if (first < 0 || length > bytes.length - stringsAt) {
      throw new MalformedValue("a packed change is longer than its list");
    }
    return stringsAt + (int) length;
  }

  /** The array itself, which nobody may change. Several in a row can be visited as one. */
  public byte[] bytes() {
    return bytes;
  }

  public void visit(Visitor visitor) {
    visit(bytes, bytes.length, visitor);
  }

  /** Visits the changes whose {@link #bytes} fill an array up to {@code end}. */
  public static void visit(byte[] bytes, int end, Visitor visitor) {
    for (int at = 0; at < end; ) {
      int first = firstAt(bytes, at);
      int second = secondAt(bytes, at);
      at += headerBytesAt(bytes, at);
      if (second >= 0) {
        visitor.row(bytes, at, first, second);
      } else {
        visitor.deleteRange(slice(bytes, at, first), slice(bytes, at + first, ~second));
      }
      at += first + Math.max(second, ~second);
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Disk.Change get(int index) {
    List<Disk.Change> changes = decoded;
    if (changes == null) {
      changes = decode();
      decoded = changes;
    }
    return changes.get(index);
  }

  private List<Disk.Change> decode() {
    var changes = new ArrayList<Disk.Change>(size);
    visit(
        new Visitor() {
          @Override
          public void row(byte[] all, int keyAt, int keyLength, int length) {
            Bytes key = slice(all, keyAt, keyLength);
            changes.add(
                length == 0
                    ? new Disk.Delete(key)
                    : new Disk.Put(key, Codec.decode(anyValue, all, keyAt + keyLength, length)));
          }

          @Override
          public void deleteRange(Bytes from, Bytes to) {
            changes.add(new Disk.DeleteRange(from, to));
          }
        });
    return List.copyOf(changes);
  }

  private static Bytes slice(byte[] bytes, int at, int length) {
    return Bytes.wrap(Arrays.copyOfRange(bytes, at, at + length));
  }

  @Override
  public boolean equals(Object other) {
    return (other instanceof PackedChanges that && Arrays.equals(bytes, that.bytes))
        || super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
