package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What the operations on streams do, as pure functions. */
public final class Streams {
  private Streams() {}

  /** The number by which a client knows an operation. It has sent no {@link Op.IfNumber}. */
  public static int numberOf(List<Op> ops, int index) {
    return index - (int) ops.stream().limit(index).filter(Op.IfNumber.class::isInstance).count();
  }

  public static List<Op.AddEntry> entriesIn(List<Op> ops) {
    List<Op.AddEntry> entries = List.of();
    for (int index = 0; index < ops.size(); index++) {
      if (ops.get(index) instanceof Op.AddEntry entry) {
        entries = entries.isEmpty() ? new ArrayList<>(2) : entries;
        entries.add(entry);
      }
    }
    return entries;
  }

  /**
   * A stamp for each {@link Op.AddEntry} among operations that hold, if they are applied now. Its
   * balance is what the operations before it have left.
   */
  public static List<StreamEntry.Stamp> stamps(
      List<Op> ops, Function<Bytes, VersionedValue> store, long nowMillis) {
    var named = new HashSet<Bytes>();
    for (Op.AddEntry entry : entriesIn(ops)) {
      named.add(entry.key());
      named.add(entry.balanceKey());
    }
    var overlay = new TransactionOverlay(store);
    var stamps = new ArrayList<StreamEntry.Stamp>(2);
    for (Op op : ops) {
      if (op instanceof Op.AddEntry entry) {
        StreamHead head = after(entry, overlay).stream();
        var id = new EntryId(Math.max(nowMillis, head.lastMillis()), head.next() - 1);
        Optional<Long> balance =
            entry.hasBalance()
                ? Optional.of(balanceOf(entry.balanceKey(), overlay))
                : Optional.empty();
        stamps.add(new StreamEntry.Stamp(id, balance));
      } else if (OpEvaluator.mayWrite(op) && named.contains(op.key())) {
        overlay.apply(op);
      }
    }
    return stamps;
  }

  private static long balanceOf(Bytes key, TransactionOverlay overlay) {
    return OpEvaluator.number(after(new Op.IfNumber(key), overlay)).orElseThrow();
  }

  private static VersionedValue after(Op op, TransactionOverlay overlay) {
    return ((OpEvaluator.Held) overlay.apply(op)).after();
  }

  static OpEvaluator.Step apply(Op.OnStream op, VersionedValue cell) {
    if (cell.isPresent() && !cell.isStream()) {
      return new OpEvaluator.Failed(OpFailure.WRONG_TYPE);
    }
    StreamHead head = cell.isStream() ? cell.stream() : new StreamHead(cell.version() + 1, 0, 0, 0);
    return switch (op) {
      case Op.AddEntry _ ->
          new OpEvaluator.Held(
              cell.holding(
                  new StreamHead(head.created(), head.first(), head.next() + 1, head.lastMillis())),
              OpResult.DONE);
      case Op.CountEntries _, Op.ReadEntries _ ->
          new OpEvaluator.Held(
              cell,
              OpResult.Entries.noneOf(
                  cell.isStream() ? head.created() : 0, head.first(), head.next()));
      case Op.IfStream test ->
          cell.isStream() && head.created() == test.created()
              ? new OpEvaluator.Held(cell, OpResult.DONE)
              : new OpEvaluator.Failed(OpFailure.CONDITION);
      case Op.IfEntriesBelow test ->
          head.next() == 0 || new EntryId(head.lastMillis(), head.next() - 1).isBelow(test.id())
              ? new OpEvaluator.Held(cell, OpResult.DONE)
              : new OpEvaluator.Failed(OpFailure.CONDITION);
      case Op.TrimEntries trim -> {
        long first = Math.clamp(trim.below().number(), head.first(), head.next());
        yield new OpEvaluator.Held(
            first == head.first()
                ? cell
                : cell.holding(
                    new StreamHead(head.created(), first, head.next(), head.lastMillis())),
            new OpResult.Count(first - head.first()));
      }
    };
  }

  /** Whether an operation is false of a stream, because it takes its key for a string. */
  static boolean needsString(Op op) {
    return switch (op) {
      case Op.Get _, Op.GetRange _, Op.Length _, Op.Set _, Op.SetIfPresent _, Op.Delete _ -> true;
      case Op.Append _, Op.SetRange _, Op.Increment _, Op.IncrementFloat _, Op.Add _ -> true;
      case Op.IfEquals _, Op.IfNumber _, Op.ExpireAt _, Op.ReturnAt _ -> true;
      case Op.Expire _, Op.DeleteIfEquals _ -> true;
      case Op.SetWith set -> set.when() != Op.SetWith.When.IF_ABSENT;
      case Op.Persist _, Op.TimeLeft _, Op.IfNoHold _ -> false;
      case Op.GetOrNull _, Op.Exists _, Op.TypeOf _, Op.Version _, Op.SetIfAbsent _ -> false;
      case Op.Erase _, Op.IfAbsent _, Op.IfPresent _, Op.IfVersion _, Op.OnStream _ -> false;
    };
  }
}
