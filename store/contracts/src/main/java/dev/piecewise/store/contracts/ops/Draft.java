package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.io.ByteArrayOutputStream;

/**
 * A key that is being appended to. The value is put together only when something looks at it, since
 * copying it for each of a transaction's appends would hold a thread for many seconds.
 */
final class Draft {
  private final Bytes head;
  private final ByteArrayOutputStream tails = new ByteArrayOutputStream();

  /** Right but for its value, which lacks the tails. */
  private Cell outline;

  Draft(Cell before) {
    head = before.value().orElse(Bytes.EMPTY);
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
    tails.writeBytes(tail.unwrap());
    outline = outline.holding(head);
  }

  int length() {
    return head.length() + tails.size();
  }

  Cell outline() {
    return outline;
  }

  Cell spelledOut() {
    return new Cell(
        outline.value().map(_ -> head.concat(Bytes.wrap(tails.toByteArray()))), outline.version());
  }
}
