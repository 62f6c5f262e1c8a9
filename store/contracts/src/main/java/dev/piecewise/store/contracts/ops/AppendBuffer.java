package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A key that is being appended to. The value is put together only when something looks at it, since
 * copying it for each of a transaction's appends would hold a thread for many seconds.
 */
final class AppendBuffer {
  private final Bytes head;
  private final List<Bytes> tails = new ArrayList<>();
  private int length;

  /** Right but for its value, which lacks the tails. */
  private VersionedValue outline;

  AppendBuffer(VersionedValue before) {
    Require.that(!before.isOutline(), "a value is fetched before it is appended to");
    head = before.value().orElse(Bytes.EMPTY);
    length = head.length();
    outline = before;
  }

  /** Whether an operation depends on the bytes of its key's value, and not only on its length. */
  static boolean isSpelledOutBy(Op op) {
    return switch (op) {
      case Op.Get _, Op.IfEquals _, Op.Increment _, Op.Add _ -> true;
      case Op.Exists _, Op.Length _, Op.Version _, Op.Append _ -> false;
      case Op.Set _, Op.SetIfAbsent _, Op.SetIfPresent _, Op.Delete _ -> false;
      case Op.IfAbsent _, Op.IfPresent _, Op.IfVersion _ -> false;
    };
  }

  void append(Bytes tail) {
    tails.add(tail);
    length += tail.length();
    outline = outline.holding(head);
  }

  int length() {
    return length;
  }

  VersionedValue outline() {
    return outline;
  }

  VersionedValue spelledOut() {
    ByteBuffer whole = ByteBuffer.allocate(length).put(head.unwrap());
    tails.forEach(tail -> whole.put(tail.unwrap()));
    return new VersionedValue(
        outline.value().map(_ -> Bytes.wrap(whole.array())), outline.version());
  }
}
