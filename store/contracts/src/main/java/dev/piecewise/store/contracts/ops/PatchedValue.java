package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A key that is being appended to, or overwritten in part. The value is put together only when
 * something looks at it, since copying it for each of a transaction's patches would hold a thread
 * for many seconds.
 */
final class PatchedValue {
  private record Patch(int offset, Bytes bytes) {
    int end() {
      return offset + bytes.length();
    }
  }

  /**
   * Each shows from its key up to the next key, so a read passes over none that is covered. Beyond
   * a patch's end are zeros.
   */
  private final NavigableMap<Integer, Patch> patches = new TreeMap<>();

  private int length;

  /** Right but for its value. */
  private VersionedValue outline;

  PatchedValue(VersionedValue before) {
    Require.that(!before.isOutline(), "a value is fetched before it is patched");
    patches.put(0, new Patch(0, before.value().orElse(Bytes.EMPTY)));
    length = before.length();
    outline = before;
  }

  /**
   * Whether an operation needs the whole value. If it is false by the length alone, the {@link
   * #outline} shows that too.
   */
  boolean isSpelledOutBy(Op op) {
    return switch (op) {
      case Op.Get _, Op.GetOrNull _, Op.IfEquals _ -> true;
      case Op.Increment _, Op.IncrementFloat _, Op.Add _, Op.IfNumber _, Op.ReturnAt _ ->
          length <= Floats.MAX_TEXT_BYTES;
      case Op.Exists _, Op.Length _, Op.Version _, Op.GetRange _ -> false;
      case Op.Append _, Op.SetRange _ -> false;
      case Op.Set _, Op.SetIfAbsent _, Op.SetIfPresent _, Op.Delete _ -> false;
      case Op.IfAbsent _, Op.IfPresent _, Op.IfVersion _ -> false;
      case Op.ExpireAt _, Op.Expire _, Op.Persist _, Op.DeleteIfEquals _ -> true;
      case Op.SetWith set -> OpEvaluator.examines(set);
      case Op.TimeLeft _, Op.IfNoHold _ -> false;
      case Op.TypeOf _, Op.Erase _, Op.OnStream _ -> false;
    };
  }

  /** Applies an {@link Op.Append} or an {@link Op.SetRange}. The step's cell is the outline. */
  OpEvaluator.Step patch(Op op) {
    Patch patch =
        op instanceof Op.SetRange set
            ? new Patch(set.offset(), set.value())
            : new Patch(length, ((Op.Append) op).tail());
    if (patch.offset() > OpEvaluator.MAX_VALUE_BYTES - patch.bytes().length()) {
      return new OpEvaluator.Failed(OpFailure.TOO_LONG);
    }
    if (patch.bytes().length() > 0) {
      patches.put(patch.end(), patches.floorEntry(patch.end()).getValue());
      patches.subMap(patch.offset(), patch.end()).clear();
      patches.put(patch.offset(), patch);
    }
    length = Math.max(length, patch.end());
    outline = outline.holding(Bytes.EMPTY);
    return length();
  }

  OpEvaluator.Step length() {
    return new OpEvaluator.Held(outline, new OpResult.Count(length));
  }

  /** As in Redis, an end that lies before the value counts as its first byte. */
  OpEvaluator.Step range(Op.GetRange range) {
    long first = range.first() < 0 ? Math.max(0, length + range.first()) : range.first();
    long last = range.last() < 0 ? Math.max(0, length + range.last()) : range.last();
    long end = Math.min(last, length - 1L) + 1;
    boolean empty = first >= end || (range.first() < 0 && range.first() > range.last());
    Bytes bytes = empty ? Bytes.EMPTY : slice((int) first, (int) end);
    return new OpEvaluator.Held(outline, new OpResult.Value(Optional.of(bytes)));
  }

  VersionedValue outline() {
    return outline;
  }

  /** Like {@link #outline}, with the right length. */
  VersionedValue measured() {
    return new VersionedValue(
        outline.value().map(_ -> Bytes.EMPTY), outline.version(), length, outline.expiry());
  }

  VersionedValue spelledOut() {
    return outline.isPresent() ? outline.filledWith(slice(0, length)) : outline;
  }

  private Bytes slice(int from, int to) {
    var slice = new byte[to - from];
    int next = to;
    for (var shown :
        patches.subMap(patches.floorKey(from), true, to, false).reversed().entrySet()) {
      Patch patch = shown.getValue();
      int start = Math.max(from, shown.getKey());
      int end = Math.min(next, patch.end());
      next = start;
      if (start < end) {
        System.arraycopy(
            patch.bytes().unwrap(), start - patch.offset(), slice, start - from, end - start);
      }
    }
    return Bytes.wrap(slice);
  }
}
