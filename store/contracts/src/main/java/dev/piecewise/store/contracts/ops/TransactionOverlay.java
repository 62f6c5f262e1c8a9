package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** A store as the operations of one transaction have changed it so far. */
public final class TransactionOverlay {
  private final Function<Bytes, VersionedValue> store;
  private final TreeMap<Bytes, VersionedValue> writes = new TreeMap<>();

  /** These are newer than {@link #writes}. */
  private final Map<Bytes, PatchedValue> drafts = new HashMap<>();

  /** The holds whose times this transaction has set. Any of those may have passed. */
  private Set<Bytes> timedHolds = Set.of();

  public TransactionOverlay(Function<Bytes, VersionedValue> store) {
    this.store = store;
  }

  /** Does what {@link OpEvaluator#apply} would, though the step's cell may be only an outline. */
  public OpEvaluator.Step apply(Op op) {
    Bytes key = op.key();
    if (timedHolds.contains(key) && writes.get(key).isVoidedHold()) {
      // Its money goes back only after the commit, so this would see it, or make it vanish.
      return new OpEvaluator.Failed(OpFailure.IS_A_HOLD);
    }
    if (OpEvaluator.patches(op) && !settled(key).isStream() && !settled(key).isHold()) {
      return drafts.computeIfAbsent(key, _ -> new PatchedValue(settled(key))).patch(op);
    }
    PatchedValue draft = drafts.isEmpty() ? null : drafts.get(key);
    if (draft != null && op instanceof Op.Length) {
      return draft.length();
    }
    if (draft != null && op instanceof Op.GetRange range) {
      return draft.range(range);
    }
    if (draft != null && draft.isSpelledOutBy(op)) {
      writes.put(key, drafts.remove(key).spelledOut());
      return apply(op);
    }
    VersionedValue before = draft == null ? settled(key) : draft.outline();
    OpEvaluator.Step step = OpEvaluator.apply(op, before);
    if (step instanceof OpEvaluator.Held(VersionedValue after, _)
        && after.version() != before.version()) {
      if (timedHolds.contains(key)
          && before.isHold()
          && !after.isHold()
          && !(op instanceof Op.Persist)) {
        // If its time has passed, its money is due to go back.
        return new OpEvaluator.Failed(OpFailure.IS_A_HOLD);
      }
      drafts.remove(key);
      writes.put(key, after);
      if (after.isHold() && (after.isVoidedHold() || !after.expiry().equals(before.expiry()))) {
        timedHolds = timedHolds.isEmpty() ? new HashSet<>() : timedHolds;
        timedHolds.add(key);
      }
    }
    return step;
  }

  /** The last state of each key that changed. Nothing may be applied afterwards. */
  SortedMap<Bytes, VersionedValue> finish(Function<PatchedValue, VersionedValue> form) {
    drafts.forEach((key, draft) -> writes.put(key, form.apply(draft)));
    return Collections.unmodifiableSortedMap(writes);
  }

  private VersionedValue settled(Bytes key) {
    VersionedValue written = writes.get(key);
    return written == null ? store.apply(key) : written;
  }
}
