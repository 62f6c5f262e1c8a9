package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** A store as the operations of one transaction have changed it so far. */
final class Scratch {
  private final Function<Bytes, Cell> store;
  private final TreeMap<Bytes, Cell> writes = new TreeMap<>();

  /** These are newer than {@link #writes}. */
  private final Map<Bytes, Draft> drafts = new HashMap<>();

  Scratch(Function<Bytes, Cell> store) {
    this.store = store;
  }

  /** Does what {@link Meaning#apply} would, though the step's cell may be only an outline. */
  Meaning.Step apply(Op op) {
    Bytes key = op.key();
    if (op instanceof Op.Append append) {
      return append(drafts.computeIfAbsent(key, _ -> new Draft(settled(key))), append.tail());
    }
    Draft draft = drafts.isEmpty() ? null : drafts.get(key);
    if (draft != null && op instanceof Op.Length) {
      return lengthOf(draft);
    }
    if (draft != null && Draft.isSpelledOutBy(op)) {
      writes.put(key, drafts.remove(key).spelledOut());
      return apply(op);
    }
    Cell before = draft == null ? settled(key) : draft.outline();
    Meaning.Step step = Meaning.apply(op, before);
    if (step instanceof Meaning.Held(Cell after, _) && after.version() != before.version()) {
      drafts.remove(key);
      writes.put(key, after);
    }
    return step;
  }

  /** The last state of each key that changed. Nothing may be applied afterwards. */
  SortedMap<Bytes, Cell> finish() {
    drafts.forEach((key, draft) -> writes.put(key, draft.spelledOut()));
    return Collections.unmodifiableSortedMap(writes);
  }

  private Cell settled(Bytes key) {
    Cell written = writes.get(key);
    return written == null ? store.apply(key) : written;
  }

  private static Meaning.Step append(Draft draft, Bytes tail) {
    if (draft.length() + tail.length() > Meaning.MAX_VALUE_BYTES) {
      return new Meaning.Failed(Failure.TOO_LONG);
    }
    draft.append(tail);
    return lengthOf(draft);
  }

  private static Meaning.Step lengthOf(Draft draft) {
    return new Meaning.Held(draft.outline(), new Result.Count(draft.length()));
  }
}
