package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.frontend.command.Call;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Guesses the outcomes of all of a transaction's MSETNXs at once, from a read of their keys. */
final class Obstacles {
  private Obstacles() {}

  static List<Op> readsFor(List<Call> calls) {
    Set<Bytes> deletable = KeyReads.deletedByWhatTheyHold(calls);
    return calls.stream()
        .flatMap(Obstacles::keysOf)
        .distinct()
        .flatMap(
            key -> deletable.contains(key) ? KeyReads.wholeOf(key) : Stream.of(new Op.Exists(key)))
        .toList();
  }

  /**
   * Guesses anew for each MSETNX behind a position. The store has judged those up to it.
   *
   * @param obstacles for each MSETNX that would write nothing, by position: a key that is there
   */
  static void guessBehind(
      int judged, List<OpResult> results, List<Call> calls, Map<Integer, Bytes> obstacles) {
    Map<Bytes, VersionedValue> cells = KeyReads.cellsOf(readsFor(calls), results);
    for (int position = 0; position < calls.size(); position++) {
      switch (calls.get(position)) {
        case Call.SetAllIfAbsent all -> {
          if (position > judged) {
            Optional<Bytes> there = keysOf(all).filter(it -> cells.get(it).isPresent()).findFirst();
            obstacles.compute(position, (_, _) -> there.orElse(null));
          }
          if (!obstacles.containsKey(position)) {
            all.sets().forEach(set -> apply(set, cells));
          }
        }
        case Call.Data data -> data.ops().forEach(op -> apply(op, cells));
        case Call.Rename rename when !(rename.ifAbsent() && cells.get(rename.to()).isPresent()) ->
            cells.put(rename.to(), cells.put(rename.from(), VersionedValue.ABSENT));
        default -> {}
      }
    }
  }

  /** A patch could build a large value, so it is only taken to make its key. */
  private static void apply(Op op, Map<Bytes, VersionedValue> cells) {
    VersionedValue cell = cells.get(op.key());
    if (cell == null || !OpEvaluator.mayWrite(op)) {
      return;
    }
    if (OpEvaluator.patches(op)) {
      cells.put(op.key(), cell.holding(Bytes.EMPTY));
    } else if (OpEvaluator.apply(op, cell) instanceof OpEvaluator.Held held) {
      cells.put(op.key(), held.after());
    }
  }

  private static Stream<Bytes> keysOf(Call call) {
    return switch (call) {
      case Call.SetAllIfAbsent all -> all.sets().stream().map(Op::key);
      case Call.Rename rename -> Stream.of(rename.from(), rename.to());
      default -> Stream.empty();
    };
  }
}
