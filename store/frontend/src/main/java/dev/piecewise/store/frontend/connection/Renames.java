package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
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
    reads =
        calls.stream()
            .flatMap(
                call ->
                    call instanceof Call.Rename rename ? readsOf(rename, calls) : Stream.empty())
            .distinct()
            .toList();
  }

  static List<Op> readsOf(Call.Rename rename) {
    return Stream.concat(
            wholeOf(rename.from()),
            Stream.of(new Op.Version(rename.to()), new Op.Exists(rename.to())))
        .toList();
  }

  /** Whether a target is there at its rename may depend on what it held before. */
  private static Stream<Op> readsOf(Call.Rename rename, List<Call> calls) {
    boolean dependsOnTarget =
        rename.ifAbsent()
            && calls.stream()
                .flatMap(
                    call -> call instanceof Call.Data data ? data.ops().stream() : Stream.empty())
                .anyMatch(op -> op.key().equals(rename.to()) && mayDeleteByWhatItFinds(op));
    return Stream.concat(
        readsOf(rename).stream(), dependsOnTarget ? wholeOf(rename.to()) : Stream.empty());
  }

  private static boolean mayDeleteByWhatItFinds(Op op) {
    return op instanceof Op.DeleteIfEquals
        || (op instanceof Op.Expire expire && expire.atMillis() == Expiry.AT_ONCE)
        || (op instanceof Op.SetWith set && set.atMillis() == Expiry.AT_ONCE);
  }

  private static Stream<Op> wholeOf(Bytes key) {
    return Stream.of(
        new Op.Version(key), new Op.Get(key), new Op.TimeLeft(key, 0), new Op.IfNoHold(key));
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
    var values = new HashMap<Bytes, Bytes>();
    var versions = new TreeMap<Bytes, Long>();
    var expiries = new HashMap<Bytes, Expiry>();
    for (int index = 0; index < reads.size(); index++) {
      Op read = reads.get(index);
      switch (results.get(index)) {
        case OpResult.Value(var value) -> value.ifPresent(it -> values.put(read.key(), it));
        case OpResult.Count(long version) when read instanceof Op.Version ->
            versions.put(read.key(), version);
        case OpResult.Count(long atMillis) when read instanceof Op.TimeLeft ->
            expiries.put(read.key(), atMillis < 0 ? null : Expiry.at(atMillis));
        case OpResult.Count(long exists) when exists > 0 ->
            values.putIfAbsent(read.key(), Bytes.EMPTY);
        default -> {}
      }
    }
    versions.forEach(
        (key, version) ->
            cells.put(
                key,
                new VersionedValue(
                    Optional.ofNullable(values.get(key)),
                    version,
                    0,
                    Optional.ofNullable(expiries.get(key)))));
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

  /** Without its source it has an operation that is false, so that earlier failures come first. */
  private static Planned plan(Call.Rename rename, TransactionOverlay overlay) {
    if (!cell(new Op.Exists(rename.from()), overlay).isPresent()) {
      return new Planned(List.of(new Op.IfPresent(rename.from())), ErrorReplies.NO_SUCH_KEY);
    }
    if (rename.ifAbsent() && cell(new Op.Exists(rename.to()), overlay).isPresent()) {
      return new Planned(List.of(), new RespReply.Count(0));
    }
    RespReply done = rename.ifAbsent() ? new RespReply.Count(1) : RespReply.OK;
    if (rename.from().equals(rename.to())) {
      return new Planned(List.of(), done);
    }
    VersionedValue moved = cell(new Op.Get(rename.from()), overlay);
    var ops = new ArrayList<Op>();
    ops.add(new Op.Delete(rename.from()));
    ops.add(new Op.Set(rename.to(), moved.value().orElseThrow()));
    moved.expiry().ifPresent(expiry -> ops.add(new Op.ExpireAt(rename.to(), expiry.atMillis())));
    return new Planned(List.copyOf(ops), done);
  }

  private static VersionedValue cell(Op read, TransactionOverlay overlay) {
    return ((OpEvaluator.Held) overlay.apply(read)).after();
  }
}
