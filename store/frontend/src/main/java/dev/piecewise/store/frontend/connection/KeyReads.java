package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.frontend.command.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The reads from which an EXEC works out what its commands will find. They hold of any key, so a
 * stream shows as an empty string, and a hold as a key that expires.
 */
final class KeyReads {
  private KeyReads() {}

  static Stream<Op> wholeOf(Bytes key) {
    return Stream.of(new Op.Exists(key), new Op.GetOrNull(key), new Op.TimeLeft(key, 0));
  }

  /** The keys whose presence after some call depends on their value or their time before it. */
  static Set<Bytes> deletedByWhatTheyHold(List<Call> calls) {
    return calls.stream()
        .flatMap(call -> call instanceof Call.Data data ? data.ops().stream() : Stream.empty())
        .filter(KeyReads::mayDeleteByWhatItFinds)
        .map(Op::key)
        .collect(Collectors.toSet());
  }

  private static boolean mayDeleteByWhatItFinds(Op op) {
    return switch (op) {
      case Op.DeleteIfEquals _ -> true;
      case Op.Expire expire -> expire.atMillis() == Expiry.AT_ONCE;
      case Op.SetWith set -> set.atMillis() == Expiry.AT_ONCE;
      case Op.Delete _, Op.Erase _, Op.ExpireAt _, Op.ReturnAt _, Op.Persist _ -> false;
      case Op.Set _, Op.SetIfAbsent _, Op.SetIfPresent _, Op.Append _, Op.SetRange _ -> false;
      case Op.Increment _, Op.IncrementFloat _, Op.Add _, Op.OnStream _ -> false;
      case Op.Get _, Op.GetOrNull _, Op.GetRange _, Op.Exists _, Op.TypeOf _ -> false;
      case Op.Length _, Op.Version _, Op.TimeLeft _, Op.IfNumber _, Op.IfNoHold _ -> false;
      case Op.IfEquals _, Op.IfAbsent _, Op.IfPresent _, Op.IfVersion _ -> false;
    };
  }

  /** A cell for each key that was read. A value that was not read is empty. */
  static Map<Bytes, VersionedValue> cellsOf(List<Op> reads, List<OpResult> results) {
    var values = new HashMap<Bytes, Bytes>();
    var versions = new HashMap<Bytes, Long>();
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
    var cells = new TreeMap<Bytes, VersionedValue>();
    for (Op read : reads) {
      cells.computeIfAbsent(
          read.key(),
          key ->
              new VersionedValue(
                  Optional.ofNullable(values.get(key)),
                  versions.getOrDefault(key, 0L),
                  0,
                  Optional.ofNullable(expiries.get(key))));
    }
    return cells;
  }
}
