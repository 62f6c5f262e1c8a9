package dev.piecewise.store.contracts.ops.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes up operations of every kind, for deep searches. A written workload holds only the mixes
 * that its author thought of. Keys and values are few, so that operations meet, and numbers are
 * small or at the very edge, so that floors and overflows matter.
 */
public final class AnyOps {
  private static final int MOST = 3;
  private static final List<Bytes> VALUES =
      List.of(Bytes.of("1"), Bytes.of("2"), Bytes.of("x"), Bytes.of("10"), Bytes.EMPTY);
  private static final List<Long> DELTAS =
      List.of(1L, 1L, 2L, 3L, -1L, -1L, -2L, -3L, 0L, Long.MAX_VALUE - 3, Long.MIN_VALUE + 3);
  private static final List<Long> FLOORS = List.of(0L, 0L, 1L, -1L, Long.MIN_VALUE);

  private AnyOps() {}

  /** One or more, half of them adds: those alone run together on a key. */
  public static List<Op> mixed(List<Bytes> keys, Context context) {
    var ops = new ArrayList<Op>();
    do {
      Bytes key = context.choose(keys);
      ops.add(
          switch (context.choose(6)) {
            case 0 -> read(key, context);
            case 1 -> write(key, context);
            case 2 -> context.chooseBoolean() ? condition(key, context) : read(key, context);
            default -> new Op.Add(key, context.choose(DELTAS), context.choose(FLOORS));
          });
    } while (ops.size() < MOST && context.chooseBoolean());
    return List.copyOf(ops);
  }

  /** One or more that write nothing. */
  public static List<Op> reads(List<Bytes> keys, Context context) {
    var ops = new ArrayList<Op>();
    do {
      Bytes key = context.choose(keys);
      ops.add(context.choose(4) == 0 ? condition(key, context) : read(key, context));
    } while (ops.size() < MOST && context.chooseBoolean());
    return List.copyOf(ops);
  }

  private static Op read(Bytes key, Context context) {
    return switch (context.choose(6)) {
      case 0 -> new Op.Exists(key);
      case 1 -> new Op.Length(key);
      case 2 -> new Op.Version(key);
      default -> new Op.Get(key);
    };
  }

  private static Op write(Bytes key, Context context) {
    return switch (context.choose(6)) {
      case 0 -> new Op.Set(key, context.choose(VALUES));
      case 1 -> new Op.SetIfAbsent(key, context.choose(VALUES));
      case 2 -> new Op.SetIfPresent(key, context.choose(VALUES));
      case 3 -> new Op.Delete(key);
      case 4 -> new Op.Append(key, context.choose(VALUES));
      default -> new Op.Increment(key, context.choose(DELTAS));
    };
  }

  private static Op condition(Bytes key, Context context) {
    return switch (context.choose(4)) {
      case 0 -> new Op.IfEquals(key, context.choose(VALUES));
      case 1 -> new Op.IfAbsent(key);
      case 2 -> new Op.IfPresent(key);
      default -> new Op.IfVersion(key, context.choose(MOST + 1));
    };
  }
}
