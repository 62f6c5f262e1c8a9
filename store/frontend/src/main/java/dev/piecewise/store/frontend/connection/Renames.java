package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.TransactionOverlay;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The renames of one transaction. An operation sees only its own key, so none can move a value.
 * Their keys are therefore read first, and the transaction runs on the condition that those have
 * not changed. What each holds at a rename then follows from the operations before it.
 */
final class Renames {
  /** What a call does in this try. {@code reply} is null if it comes from the results. */
  record Planned(List<Op> ops, RespReply reply) {}

  private final List<Op> reads;
  private final NavigableMap<Bytes, VersionedValue> cells = new TreeMap<>();

  Renames(List<Call> calls) {
    List<Call.Rename> renames =
        calls.stream().filter(Call.Rename.class::isInstance).map(Call.Rename.class::cast).toList();
    Set<Bytes> deletable = renames.isEmpty() ? Set.of() : KeyReads.deletedByWhatTheyHold(calls);
    reads = renames.stream().flatMap(rename -> readsOf(rename, deletable)).distinct().toList();
  }

  /** What it reads at least. It counts as these towards the limits of a transaction. */
  static List<Op> readsOf(Call.Rename rename) {
    return List.of(
        new Op.Version(rename.from()),
        new Op.Exists(rename.from()),
        new Op.Version(rename.to()),
        new Op.Exists(rename.to()));
  }

  /** Whether a target is there at its rename may depend on what it held before. */
  private static Stream<Op> readsOf(Call.Rename rename, Set<Bytes> deletable) {
    Stream<Bytes> whole =
        rename.ifAbsent() && deletable.contains(rename.to())
            ? Stream.of(rename.from(), rename.to())
            : Stream.of(rename.from());
    return Stream.concat(readsOf(rename).stream(), whole.flatMap(KeyReads::wholeOf));
  }

  /**
   * At most how many bytes a plan builds. A value that is only moved is not copied, but one that is
   * patched first is, though the request may be tiny and the key absent.
   */
  static long builtBytes(List<Call> calls) {
    var patched = new HashSet<Bytes>();
    long values = 0;
    for (Call call : calls) {
      if (call instanceof Call.Data data) {
        data.ops().stream().filter(OpEvaluator::patches).forEach(op -> patched.add(op.key()));
      } else if (call instanceof Call.Rename rename && patched.contains(rename.from())) {
        values++;
      }
    }
    return Math.min(values * OpEvaluator.MAX_VALUE_BYTES, RequestLimits.TRANSACTION_BYTES);
  }

  boolean mustRead() {
    return cells.isEmpty() && !reads.isEmpty();
  }

  List<Op> reads() {
    return reads;
  }

  /** Of a key that is only a target, any value will do. */
  void learn(List<OpResult> results) {
    cells.putAll(KeyReads.cellsOf(reads, results));
  }

  void forget() {
    cells.clear();
  }

  List<Op> conditions() {
    return cells.entrySet().stream()
        .<Op>map(it -> new Op.IfVersion(it.getKey(), it.getValue().version()))
        .toList();
  }

  /** Plans the renames among some calls, and lets {@code others} plan the rest by position. */
  List<Planned> plan(List<Call> calls, IntFunction<Planned> others) {
    var overlay = new TransactionOverlay(cells::get);
    var plan = new ArrayList<Planned>();
    long movedBytes = 0;
    for (Call call : calls) {
      Planned next =
          call instanceof Call.Rename rename ? plan(rename, overlay) : others.apply(plan.size());
      movedBytes += call instanceof Call.Rename ? RequestLimits.bytesOf(next.ops()) : 0;
      plan.add(next);
      if (movedBytes > RequestLimits.TRANSACTION_BYTES) {
        // It will be refused for its size, and each further rename might copy a large value.
        break;
      }
      for (Op op : next.ops()) {
        if (OpEvaluator.mayWrite(op) && cells.containsKey(op.key())) {
          overlay.apply(op);
        }
      }
    }
    return plan;
  }

  /**
   * Without its source it has an operation that is false, so that earlier failures come first. The
   * same goes for a key that is a stream or a hold by then, which only the store can tell.
   */
  private static Planned plan(Call.Rename rename, TransactionOverlay overlay) {
    VersionedValue source = cell(new Op.Exists(rename.from()), overlay);
    if (!source.isPresent()) {
      return new Planned(List.of(new Op.IfPresent(rename.from())), ErrorReplies.NO_SUCH_KEY);
    }
    var ops = new ArrayList<Op>();
    source.expiry().ifPresent(_ -> ops.add(new Op.IfNoHold(rename.from())));
    boolean isBarred = rename.ifAbsent() && cell(new Op.Exists(rename.to()), overlay).isPresent();
    if (isBarred || rename.from().equals(rename.to())) {
      ops.add(new Op.Length(rename.from()));
    } else {
      VersionedValue moved = cell(new Op.Get(rename.from()), overlay);
      ops.add(new Op.IfNoHold(rename.to()));
      ops.add(new Op.Delete(rename.from()));
      ops.add(new Op.Set(rename.to(), moved.value().orElseThrow()));
      moved.expiry().ifPresent(expiry -> ops.add(new Op.ExpireAt(rename.to(), expiry.atMillis())));
    }
    return new Planned(
        List.copyOf(ops), rename.ifAbsent() ? new RespReply.Count(isBarred ? 0 : 1) : RespReply.OK);
  }

  private static VersionedValue cell(Op read, TransactionOverlay overlay) {
    return ((OpEvaluator.Held) overlay.apply(read)).after();
  }
}
