package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A list of changes that is encoded once, and from then on sent, logged and applied as bytes. It is
 * decoded only if someone looks inside.
 *
 * <p>Each change is two lengths and two strings: a key and its value, which is empty for a
 * deletion; or the ends of a range, with the second length complemented.
 */
public final class PackedChanges extends AbstractList<Disk.Change> {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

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

  /** The list itself, if it is packed already. */
  public static PackedChanges of(List<? extends Disk.Change> changes, Encoder encoder) {
    if (changes instanceof PackedChanges packed) {
      return packed;
    }
    ByteBuffer out = encoder.packingSpace();
    for (Disk.Change change : changes) {
      out =
          switch (change) {
            case Disk.Put(Bytes key, Object value) -> {
              int length = encoder.encode(value);
              yield add(out, key, encoder.array(), length, length);
            }
            case Disk.Delete(Bytes key) -> add(out, key, key.unwrap(), 0, 0);
            case Disk.DeleteRange(Bytes from, Bytes to) ->
                add(out, from, to.unwrap(), to.length(), ~to.length());
          };
    }
    var bytes = new byte[out.position()];
    out.get(0, bytes);
    return new PackedChanges(encoder.anyValue(), bytes, changes.size());
  }

  private static ByteBuffer add(ByteBuffer out, Bytes key, byte[] second, int length, int said) {
    int needed = Math.addExact(out.position(), HEADER_BYTES + key.length() + length);
    ByteBuffer roomy =
        needed <= out.capacity()
            ? out
            : ByteBuffer.allocate(Math.max(needed, 2 * out.capacity())).put(out.flip());
    return roomy.putInt(key.length()).putInt(said).put(key.unwrap()).put(second, 0, length);
  }

  /** Vets the lengths, but not the values. */
  static PackedChanges read(TypeSerializer anyValue, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int size = 0;
    for (; in.remaining() >= HEADER_BYTES; size++) {
      int first = in.getInt();
      int second = in.getInt();
      long length = (long) first + Math.max(second, ~second);
      if (first < 0 || length > in.remaining()) {
        throw new MalformedValue("a packed change is longer than its list");
      }
      in.position(in.position() + (int) length);
    }
    if (in.hasRemaining()) {
      throw new MalformedValue("a packed list ends within a change");
    }
    return new PackedChanges(anyValue, bytes, size);
  }

  byte[] bytes() {
    return bytes;
  }

  public void visit(Visitor visitor) {
    for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
      int first = in.getInt();
      int second = in.getInt();
      int at = in.position();
      if (second >= 0) {
        visitor.row(bytes, at, first, second);
      } else {
        visitor.deleteRange(slice(at, first), slice(at + first, ~second));
      }
      in.position(at + first + Math.max(second, ~second));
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
            Bytes key = slice(keyAt, keyLength);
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

  private Bytes slice(int at, int length) {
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
