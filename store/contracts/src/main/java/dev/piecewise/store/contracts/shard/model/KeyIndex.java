package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the things whose parts name a key or an id. A key and an id of one name go together. */
final class KeyIndex<N extends Comparable<N>, T> {
  private final Map<Bytes, NavigableMap<N, T>> byKey = new HashMap<>();

  void add(Subtransaction subtransaction, N name, T thing) {
    forEachKey(
        subtransaction, key -> byKey.computeIfAbsent(key, _ -> new TreeMap<>()).put(name, thing));
  }

  void remove(Subtransaction subtransaction, N name) {
    forEachKey(
        subtransaction,
        key -> {
          NavigableMap<N, T> things = byKey.get(key);
          if (things != null && things.remove(name) != null && things.isEmpty()) {
            byKey.remove(key);
          }
        });
  }

  boolean has(Subtransaction subtransaction, N name) {
    Bytes anyKey =
        subtransaction
            .claim()
            .map(Subtransaction.IdClaim::id)
            .orElseGet(() -> subtransaction.ops().getFirst().key());
    return byKey.containsKey(anyKey) && byKey.get(anyKey).containsKey(name);
  }

  Collection<T> at(Bytes key) {
    NavigableMap<N, T> things = byKey.get(key);
    return things == null ? List.of() : things.values();
  }

  /** Visits those that have a key or an id in common with a part, once for each that they have. */
  void forEachMeeting(Subtransaction subtransaction, Consumer<T> action) {
    forEachKey(subtransaction, key -> at(key).forEach(action));
  }

  private static void forEachKey(Subtransaction subtransaction, Consumer<Bytes> action) {
    subtransaction.claim().ifPresent(idClaim -> action.accept(idClaim.id()));
    subtransaction.ops().forEach(op -> action.accept(op.key()));
  }
}
