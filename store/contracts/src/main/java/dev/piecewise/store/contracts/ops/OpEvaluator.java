package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** What operations do, as pure functions. */
public final class OpEvaluator {
  public static final int MAX_VALUE_BYTES = 1 << 20;

  /** The most that the values read by one list of operations may add up to. */
  public static final int MAX_READ_BYTES = 8 << 20;

  private OpEvaluator() {}

  /** What one operation does to its key. */
  public sealed interface Step {}

  public record Held(VersionedValue after, OpResult result) implements Step {}

  public record Failed(OpFailure why) implements Step {}

  /** What a list of operations does. */
  public sealed interface Run {}

  /**
   * Every operation held. {@code writes} has the last state of each key that changed, in the order
   * of the keys.
   */
  public record AllHeld(List<OpResult> results, Map<Bytes, VersionedValue> writes) implements Run {}

  /** The operation at {@code index} was the first to be false. */
  public record FailedAt(int index, OpFailure why) implements Run {}

  /** Runs operations in order, each seeing the writes of those before it. */
  public static Run run(List<? extends Op> ops, Function<Bytes, VersionedValue> store) {
    return run(ops, store, PatchedValue::spelledOut);
  }

  /** The same, but a value that would have to be built only to be written stays an outline. */
  public static Run dryRun(List<? extends Op> ops, Function<Bytes, VersionedValue> store) {
    return run(ops, store, PatchedValue::measured);
  }

  /**
   * At most how many bytes these operations write beyond those that they carry: the stored values
   * that they patch, and the gaps that they fill. Outlines are enough to tell.
   */
  public static long expansionOf(List<Op> ops, Function<Bytes, VersionedValue> store) {
    Map<Bytes, Integer> byKey = null;
    for (Op op : ops) {
      if (patches(op)) {
        byKey = byKey == null ? new HashMap<>() : byKey;
        int offset = op instanceof Op.SetRange set ? set.offset() : 0;
        byKey.merge(op.key(), Math.max(offset, store.apply(op.key()).length()), Math::max);
      }
    }
    return byKey == null ? 0 : byKey.values().stream().mapToLong(bytes -> bytes).sum();
  }

  /** Whether an operation changes a part of a value, and so rewrites all of it. */
  public static boolean patches(Op op) {
    return op instanceof Op.Append || op instanceof Op.SetRange;
  }

  private static Run run(
      List<? extends Op> ops,
      Function<Bytes, VersionedValue> store,
      Function<PatchedValue, VersionedValue> form) {
    if (ops.size() == 1 && !patches(ops.getFirst())) {
      return runAlone(ops.getFirst(), store.apply(ops.getFirst().key()));
    }
    var results = new ArrayList<OpResult>(ops.size());
    var transactionOverlay = new TransactionOverlay(store);
    long readBytes = 0;
    for (Op op : ops) {
      switch (transactionOverlay.apply(op)) {
        case Failed(OpFailure why) -> {
          return new FailedAt(results.size(), why);
        }
        case Held(_, OpResult opResult) -> {
          // Counted as they come, since reads between appends each keep a copy of their own.
          readBytes +=
              opResult instanceof OpResult.Value(var value)
                  ? value.orElse(Bytes.EMPTY).length()
                  : 0;
          if (readBytes > MAX_READ_BYTES) {
            return new FailedAt(results.size(), OpFailure.TOO_LONG);
          }
          results.add(opResult);
        }
      }
    }
    return new AllHeld(List.copyOf(results), transactionOverlay.finish(form));
  }

  /** Most parts have one operation, which needs no overlay and cannot read too much. */
  private static Run runAlone(Op op, VersionedValue before) {
    Step step = apply(op, before);
    if (!(step instanceof Held(VersionedValue after, OpResult result))) {
      return new FailedAt(0, ((Failed) step).why());
    }
    boolean wrote = after.version() != before.version();
    return new AllHeld(
        List.of(result),
        wrote ? Collections.singletonMap(op.key(), after) : Collections.emptyMap());
  }

  public static Step apply(Op op, VersionedValue versionedValue) {
    Require.that(
        !versionedValue.isOutline() || !examines(op), "a value is fetched before it is examined");
    if (versionedValue.isStream() && Streams.needsString(op)) {
      return new Failed(OpFailure.WRONG_TYPE);
    }
    if (versionedValue.isHold() && Expiries.needsNoHold(op)) {
      return new Failed(OpFailure.IS_A_HOLD);
    }
    boolean present = versionedValue.isPresent();
    return switch (op) {
      case Op.Get _ -> new Held(versionedValue, new OpResult.Value(versionedValue.value()));
      case Op.GetOrNull _ ->
          new Held(
              versionedValue,
              new OpResult.Value(
                  versionedValue.isStream() ? Optional.empty() : versionedValue.value()));
      case Op.TypeOf _ -> counted(versionedValue, KeyType.of(versionedValue).ordinal());
      case Op.GetRange range -> new PatchedValue(versionedValue).range(range);
      case Op.Exists _ -> counted(versionedValue, present ? 1 : 0);
      case Op.Length _ -> counted(versionedValue, versionedValue.length());
      case Op.Version _ -> counted(versionedValue, versionedValue.version());
      case Op.Set set -> new Held(versionedValue.replacedBy(set.value()), OpResult.DONE);
      case Op.SetIfAbsent set ->
          present ? counted(versionedValue, 0) : counted(versionedValue.replacedBy(set.value()), 1);
      case Op.SetIfPresent set ->
          present ? counted(versionedValue.replacedBy(set.value()), 1) : counted(versionedValue, 0);
      case Op.Delete _, Op.Erase _ ->
          present ? counted(versionedValue.emptied(), 1) : counted(versionedValue, 0);
      case Op.Append _, Op.SetRange _ -> patch(versionedValue, op);
      case Op.IncrementFloat increment -> addFloat(versionedValue, increment.delta());
      case Op.Increment increment -> add(versionedValue, increment.delta(), Long.MIN_VALUE, true);
      case Op.Add add -> add(versionedValue, add.delta(), add.floor(), false);
      case Op.IfEquals test -> check(versionedValue, versionedValue.has(test.value()));
      case Op.IfAbsent _ -> check(versionedValue, !present);
      case Op.IfPresent _ -> check(versionedValue, present);
      case Op.IfVersion test -> check(versionedValue, versionedValue.version() == test.version());
      case Op.IfNumber _ ->
          number(versionedValue).isPresent()
              ? new Held(versionedValue, OpResult.DONE)
              : new Failed(OpFailure.NOT_AN_INTEGER);
      case Op.ExpireAt expire -> Expiries.apply(expire, versionedValue);
      case Op.ReturnAt hold -> Expiries.apply(hold, versionedValue);
      case Op.Expire expire -> Expiries.apply(expire, versionedValue);
      case Op.SetWith set -> Expiries.apply(set, versionedValue);
      case Op.TimeLeft left -> counted(versionedValue, Expiries.timeLeft(left, versionedValue));
      case Op.IfNoHold _ -> new Held(versionedValue, OpResult.DONE);
      case Op.DeleteIfEquals delete ->
          versionedValue.has(delete.value())
              ? counted(versionedValue.emptied(), 1)
              : counted(versionedValue, 0);
      case Op.Persist _ ->
          versionedValue.expiry().isPresent()
              ? counted(versionedValue.expiring(Optional.empty()), 1)
              : counted(versionedValue, 0);
      case Op.OnStream onStream -> Streams.apply(onStream, versionedValue);
    };
  }

  /** Whether an operation can ever change its key. */
  public static boolean mayWrite(Op op) {
    return switch (op) {
      case Op.Get _, Op.GetRange _, Op.Exists _, Op.Length _, Op.Version _ -> false;
      case Op.IfEquals _, Op.IfAbsent _, Op.IfPresent _, Op.IfVersion _, Op.IfStream _ -> false;
      case Op.GetOrNull _, Op.TypeOf _, Op.IfNumber _, Op.CountEntries _, Op.ReadEntries _ -> false;
      case Op.TimeLeft _, Op.IfNoHold _, Op.IfEntriesBelow _ -> false;
      case Op.ExpireAt _, Op.ReturnAt _, Op.Persist _, Op.Expire _ -> true;
      case Op.SetWith _, Op.DeleteIfEquals _ -> true;
      case Op.Erase _, Op.AddEntry _, Op.TrimEntries _ -> true;
      case Op.Set _, Op.SetIfAbsent _, Op.SetIfPresent _, Op.Delete _ -> true;
      case Op.Append _, Op.SetRange _, Op.Increment _, Op.IncrementFloat _, Op.Add _ -> true;
    };
  }

  /**
   * Whether an operation needs the bytes of a value that is too long to be a number, if only to
   * write it again.
   */
  public static boolean examines(Op op) {
    return op instanceof Op.Get
        || op instanceof Op.GetOrNull
        || op instanceof Op.ExpireAt
        || op instanceof Op.Persist
        || op instanceof Op.Expire
        || op instanceof Op.DeleteIfEquals
        || (op instanceof Op.SetWith set && set.when() == Op.SetWith.When.IF_EQUAL)
        || op instanceof Op.IfEquals
        || op instanceof Op.Append
        || op instanceof Op.GetRange
        || op instanceof Op.SetRange
        || op instanceof Op.IncrementFloat;
  }

  /** A cell as a number, where absent counts as 0. Empty if it holds anything else. */
  public static OptionalLong number(VersionedValue versionedValue) {
    if (versionedValue.isStream()) {
      return OptionalLong.empty();
    }
    return versionedValue.isPresent()
        ? Decimal.parse(versionedValue.value().get())
        : OptionalLong.of(0);
  }

  private static Step add(VersionedValue versionedValue, long delta, long floor, boolean tellSum) {
    OptionalLong number = number(versionedValue);
    if (number.isEmpty()) {
      return new Failed(OpFailure.NOT_AN_INTEGER);
    }
    long before = number.getAsLong();
    long sum = before + delta;
    if (delta < 0 ? sum > before : sum < before) {
      return new Failed(OpFailure.OVERFLOW);
    }
    if (sum < floor) {
      return new Failed(OpFailure.CONDITION);
    }
    VersionedValue after = versionedValue.holding(Decimal.format(sum));
    return tellSum ? counted(after, sum) : new Held(after, OpResult.DONE);
  }

  private static Step addFloat(VersionedValue versionedValue, Bytes delta) {
    Optional<DecimalDigits> sum =
        versionedValue
            .value()
            .map(Floats::parse)
            .orElse(Optional.of(DecimalDigits.ZERO))
            .flatMap(before -> Floats.parse(delta).map(before::plus));
    if (sum.isEmpty() || !Floats.isInRange(sum.get())) {
      return new Failed(sum.isEmpty() ? OpFailure.NOT_A_FLOAT : OpFailure.FLOAT_OVERFLOW);
    }
    VersionedValue after = versionedValue.holding(Floats.format(sum.get()));
    return new Held(after, new OpResult.Value(after.value()));
  }

  private static Step patch(VersionedValue versionedValue, Op op) {
    var draft = new PatchedValue(versionedValue);
    Step step = draft.patch(op);
    return step instanceof Held held ? new Held(draft.spelledOut(), held.result()) : step;
  }

  private static Step check(VersionedValue versionedValue, boolean holds) {
    return holds ? new Held(versionedValue, OpResult.DONE) : new Failed(OpFailure.CONDITION);
  }

  static Step counted(VersionedValue after, long number) {
    return new Held(after, new OpResult.Count(number));
  }
}
