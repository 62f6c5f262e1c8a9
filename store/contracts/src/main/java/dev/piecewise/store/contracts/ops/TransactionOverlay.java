package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** A store as the operations of one transaction have changed it so far. */
final class TransactionOverlay {
  private final Function<Bytes, VersionedValue> store;
  private final TreeMap<Bytes, VersionedValue> writes = new TreeMap<>();

  /** These are newer than {@link #writes}. */
  private final Map<Bytes, AppendBuffer> drafts = new HashMap<>();

  TransactionOverlay(Function<Bytes, VersionedValue> store) {
    this.store = store;
  }

  /** Does what {@link OpEvaluator#apply} would, though the step's cell may be only an outline. */
  OpEvaluator.Step apply(Op op) {
    Bytes key = op.key();
    if (op instanceof Op.Append append) {
      return append(
          drafts.computeIfAbsent(key, _ -> new AppendBuffer(settled(key))), append.tail());
    }
    AppendBuffer appendBuffer = drafts.isEmpty() ? null : drafts.get(key);
    if (appendBuffer != null && op instanceof Op.Length) {
      return lengthOf(appendBuffer);
    }
    if (appendBuffer != null && AppendBuffer.isSpelledOutBy(op)) {
      writes.put(key, drafts.remove(key).spelledOut());
      return apply(op);
    }
    VersionedValue before = appendBuffer == null ? settled(key) : appendBuffer.outline();
    OpEvaluator.Step step = OpEvaluator.apply(op, before);
    if (step instanceof OpEvaluator.Held(VersionedValue after, _)
        && after.version() != before.version()) {
      drafts.remove(key);
      writes.put(key, after);
    }
    return step;
  }

  /** The last state of each key that changed. Nothing may be applied afterwards. */
  SortedMap<Bytes, VersionedValue> finish() {
    drafts.forEach((key, appendBuffer) -> writes.put(key, appendBuffer.spelledOut()));
    return Collections.unmodifiableSortedMap(writes);
  }

  private VersionedValue settled(Bytes key) {
    VersionedValue written = writes.get(key);
    return written == null ? store.apply(key) : written;
  }

  private static OpEvaluator.Step append(AppendBuffer appendBuffer, Bytes tail) {
    if (appendBuffer.length() + tail.length() > OpEvaluator.MAX_VALUE_BYTES) {
      return new OpEvaluator.Failed(OpFailure.TOO_LONG);
    }
    appendBuffer.append(tail);
    return lengthOf(appendBuffer);
  }

  private static OpEvaluator.Step lengthOf(AppendBuffer appendBuffer) {
    return new OpEvaluator.Held(appendBuffer.outline(), new OpResult.Count(appendBuffer.length()));
  }
}
