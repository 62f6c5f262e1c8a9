package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A <em>receipt</em> lists the values that the {@link Op.Get}s of a transaction with an id have
 * read. It is kept with the id, so that a resend gets the same. While an attempt is under way, it
 * has a {@link #BLANK} for each value that the claim's own shard has yet to read.
 */
public final class Receipts {
  /** The most that the values may add up to. An empty or absent one counts as a byte. */
  public static final int MAX_BYTES = 1 << 10;

  public static final OpResult BLANK = OpResult.DONE;

  /** Stands for any receipt that is too long, so that none need be sent. */
  private static final List<OpResult> TOO_LONG =
      List.of(new OpResult.Value(Optional.of(Bytes.wrap(new byte[MAX_BYTES + 1]))));

  private Receipts() {}

  /** The receipt of operations that held with these results. */
  public static List<OpResult> of(List<Op> ops, List<OpResult> results) {
    return IntStream.range(0, ops.size())
        .filter(index -> ops.get(index) instanceof Op.Get)
        .mapToObj(results::get)
        .toList();
  }

  /**
   * The operation at which a receipt that is too long is declined, or -1 if there is no receipt.
   */
  public static int lastRead(List<Op> ops) {
    int index = ops.size() - 1;
    while (index >= 0 && !(ops.get(index) instanceof Op.Get)) {
      index--;
    }
    return index;
  }

  /**
   * The operations of a transaction with an id, as they are judged. Once its receipt is sure to be
   * too long, it is declined whatever the later reads give, so those read no value. Otherwise a
   * limit on reading would make one of them false, ahead of an operation that truly is.
   */
  public static List<Op> withoutNeedlessReads(List<Op> ops, Function<Bytes, VersionedValue> store) {
    var judged = new ArrayList<Op>(ops.size());
    var leastLengths = new HashMap<Bytes, Integer>();
    long leastBytes = 0;
    for (Op op : ops) {
      judged.add(op instanceof Op.Get && leastBytes > MAX_BYTES ? new Op.Exists(op.key()) : op);
      if (op instanceof Op.Get) {
        leastBytes += leastLengths.computeIfAbsent(op.key(), key -> store.apply(key).length());
      } else if (OpEvaluator.mayWrite(op)) {
        leastLengths.put(op.key(), op instanceof Op.Set set ? set.value().length() : 0);
      }
    }
    return judged;
  }

  public static boolean fits(List<OpResult> receipt) {
    long bytes = 0;
    for (int index = 0; index < receipt.size(); index++) {
      bytes +=
          receipt.get(index) instanceof OpResult.Value(var value)
              ? Math.max(1, value.orElse(Bytes.EMPTY).length())
              : 1;
    }
    return bytes <= MAX_BYTES;
  }

  /** The same, or a short one that does not fit either. */
  public static List<OpResult> bounded(List<OpResult> receipt) {
    return fits(receipt) ? receipt : TOO_LONG;
  }

  /** Puts the values in the place of the blanks, in order. */
  public static List<OpResult> filled(List<OpResult> receipt, List<OpResult> values) {
    Iterator<OpResult> next = values.iterator();
    var filled = new ArrayList<>(receipt);
    filled.replaceAll(value -> value.equals(BLANK) && next.hasNext() ? next.next() : value);
    return filled;
  }
}
