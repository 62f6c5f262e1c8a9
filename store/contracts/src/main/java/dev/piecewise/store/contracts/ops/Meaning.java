package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.Function;

/** What operations do, as pure functions. */
public final class Meaning {
  public static final int MAX_VALUE_BYTES = 1 << 20;

  /** The most that the values read by one list of operations may add up to. */
  public static final int MAX_READ_BYTES = 8 << 20;

  private Meaning() {}

  /** What one operation does to its key. */
  public sealed interface Step {}

  public record Held(Cell after, Result result) implements Step {}

  public record Failed(Failure why) implements Step {}

  /** What a list of operations does. */
  public sealed interface Run {}

  /** Every operation held. {@code writes} has the last state of each key that changed. */
  public record AllHeld(List<Result> results, SortedMap<Bytes, Cell> writes) implements Run {}

  /** The operation at {@code index} was the first to be false. */
  public record FailedAt(int index, Failure why) implements Run {}

  /** Runs operations in order, each seeing the writes of those before it. */
  public static Run run(List<? extends Op> ops, Function<Bytes, Cell> store) {
    var results = new ArrayList<Result>(ops.size());
    var scratch = new Scratch(store);
    long readBytes = 0;
    for (Op op : ops) {
      switch (scratch.apply(op)) {
        case Failed(Failure why) -> {
          return new FailedAt(results.size(), why);
        }
        case Held(_, Result result) -> {
          // Counted as they come, since reads between appends each keep a copy of their own.
          readBytes +=
              result instanceof Result.Value(var value) ? value.orElse(Bytes.EMPTY).length() : 0;
          if (readBytes > MAX_READ_BYTES) {
            return new FailedAt(results.size(), Failure.TOO_LONG);
          }
          results.add(result);
        }
      }
    }
    return new AllHeld(List.copyOf(results), scratch.finish());
  }

  public static Step apply(Op op, Cell cell) {
    Require.that(!cell.isOutline() || !examines(op), "a value is fetched before it is examined");
    boolean present = cell.isPresent();
    return switch (op) {
      case Op.Get _ -> new Held(cell, new Result.Value(cell.value()));
      case Op.Exists _ -> counted(cell, present ? 1 : 0);
      case Op.Length _ -> counted(cell, cell.length());
      case Op.Version _ -> counted(cell, cell.version());
      case Op.Set set -> new Held(cell.holding(set.value()), Result.DONE);
      case Op.SetIfAbsent set -> present ? counted(cell, 0) : counted(cell.holding(set.value()), 1);
      case Op.SetIfPresent set ->
          present ? counted(cell.holding(set.value()), 1) : counted(cell, 0);
      case Op.Delete _ -> present ? counted(cell.emptied(), 1) : counted(cell, 0);
      case Op.Append append -> append(cell, append.tail());
      case Op.Increment increment -> add(cell, increment.delta(), Long.MIN_VALUE, true);
      case Op.Add add -> add(cell, add.delta(), add.floor(), false);
      case Op.IfEquals test -> check(cell, present && cell.value().get().equals(test.value()));
      case Op.IfAbsent _ -> check(cell, !present);
      case Op.IfPresent _ -> check(cell, present);
      case Op.IfVersion test -> check(cell, cell.version() == test.version());
    };
  }

  /** Whether an operation can ever change its key. */
  public static boolean mayWrite(Op op) {
    return switch (op) {
      case Op.Get _, Op.Exists _, Op.Length _, Op.Version _ -> false;
      case Op.IfEquals _, Op.IfAbsent _, Op.IfPresent _, Op.IfVersion _ -> false;
      case Op.Set _, Op.SetIfAbsent _, Op.SetIfPresent _, Op.Delete _ -> true;
      case Op.Append _, Op.Increment _, Op.Add _ -> true;
    };
  }

  /** Whether an operation needs the bytes of a value that is too long to be a number. */
  public static boolean examines(Op op) {
    return op instanceof Op.Get || op instanceof Op.IfEquals || op instanceof Op.Append;
  }

  /** A cell as a number, where absent counts as 0. Empty if it holds anything else. */
  public static OptionalLong number(Cell cell) {
    return cell.isPresent() ? Decimal.parse(cell.value().get()) : OptionalLong.of(0);
  }

  private static Step add(Cell cell, long delta, long floor, boolean tellSum) {
    OptionalLong number = number(cell);
    if (number.isEmpty()) {
      return new Failed(Failure.NOT_AN_INTEGER);
    }
    long before = number.getAsLong();
    long sum = before + delta;
    if (delta < 0 ? sum > before : sum < before) {
      return new Failed(Failure.OVERFLOW);
    }
    if (sum < floor) {
      return new Failed(Failure.CONDITION);
    }
    Cell after = cell.holding(Decimal.format(sum));
    return tellSum ? counted(after, sum) : new Held(after, Result.DONE);
  }

  private static Step append(Cell cell, Bytes tail) {
    Bytes head = cell.value().orElse(Bytes.EMPTY);
    int length = head.length() + tail.length();
    return length > MAX_VALUE_BYTES
        ? new Failed(Failure.TOO_LONG)
        : counted(cell.holding(head.concat(tail)), length);
  }

  private static Step check(Cell cell, boolean holds) {
    return holds ? new Held(cell, Result.DONE) : new Failed(Failure.CONDITION);
  }

  private static Step counted(Cell after, long number) {
    return new Held(after, new Result.Count(number));
  }
}
