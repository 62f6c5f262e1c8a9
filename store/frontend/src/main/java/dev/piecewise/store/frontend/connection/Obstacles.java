package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.frontend.command.Call;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Guesses the outcomes of all of a transaction's MSETNXs at once, from a read of their keys. */
final class Obstacles {
  private Obstacles() {}

  static List<Op> readsFor(List<Call> calls) {
    return calls.stream().flatMap(Obstacles::keysOf).distinct().<Op>map(Op.Exists::new).toList();
  }

  /** For each MSETNX that would write nothing, by position: a key that is there by then. */
  static Map<Integer, Bytes> foundBy(List<OpResult> results, List<Call> calls) {
    var present = new HashSet<Bytes>();
    List<Op> reads = readsFor(calls);
    for (int index = 0; index < reads.size(); index++) {
      if (((OpResult.Count) results.get(index)).number() > 0) {
        present.add(reads.get(index).key());
      }
    }
    var obstacles = new TreeMap<Integer, Bytes>();
    for (int position = 0; position < calls.size(); position++) {
      switch (calls.get(position)) {
        case Call.SetAllIfAbsent all -> {
          Optional<Bytes> obstacle = keysOf(all).filter(present::contains).findFirst();
          if (obstacle.isPresent()) {
            obstacles.put(position, obstacle.get());
          } else {
            keysOf(all).forEach(present::add);
          }
        }
        case Call.Data data -> data.ops().forEach(op -> apply(op, present));
        case Call.Rename rename when !(rename.ifAbsent() && present.contains(rename.to())) -> {
          present.remove(rename.from());
          present.add(rename.to());
        }
        default -> {}
      }
    }
    return obstacles;
  }

  private static void apply(Op op, Set<Bytes> present) {
    if (op instanceof Op.Delete) {
      present.remove(op.key());
    } else if (OpEvaluator.mayWrite(op) && !needsItsKey(op)) {
      present.add(op.key());
    }
  }

  private static boolean needsItsKey(Op op) {
    return switch (op) {
      case Op.SetIfPresent _, Op.DeleteIfEquals _, Op.Expire _, Op.Persist _ -> true;
      case Op.SetWith set ->
          set.when() == Op.SetWith.When.IF_PRESENT || set.when() == Op.SetWith.When.IF_EQUAL;
      default -> false;
    };
  }

  private static Stream<Bytes> keysOf(Call call) {
    return switch (call) {
      case Call.SetAllIfAbsent all -> all.sets().stream().map(Op::key);
      case Call.Rename rename -> Stream.of(rename.to());
      default -> Stream.empty();
    };
  }
}
