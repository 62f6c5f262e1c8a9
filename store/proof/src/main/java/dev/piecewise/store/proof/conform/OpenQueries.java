package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Entry;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells which reads, scans and counts will never be answered. The model would watch their keys for
 * ever, since any replica may answer at any time.
 */
final class OpenQueries {
  /**
   * A real shard refuses a read after half a second. This is many seconds of the busiest's life.
   */
  private static final int MOST_ENTRIES_OPEN = 500_000;

  /** The replicas that have a copy, once for each. */
  private record Open(long since, List<Ref<?>> replicas) {}

  private final LinkedHashMap<Attempt, Open> open = new LinkedHashMap<>();

  /** The replicas whose latest deed was to take a query. */
  private final Map<Ref<?>, Attempt> justTook = new HashMap<>();

  private long entries;

  boolean has(Attempt query) {
    return open.containsKey(query);
  }

  void notice(Entry entry, Consumer<Attempt> giveUp) {
    entries++;
    Ref<?> replica = entry.machine();
    Attempt latest = justTook.isEmpty() ? null : justTook.remove(replica);
    switch (entry.message()) {
      case Shard.Read read -> took(read.attempt(), replica);
      case Shard.Scan scan -> took(scan.attempt(), replica);
      case Shard.Count count -> took(count.attempt(), replica);
      case Shard.Voted voted -> close(voted.attempt(), replica, giveUp);
      case Shard.Keys keys -> close(keys.attempt(), replica, giveUp);
      case Shard.Counted counted -> close(counted.attempt(), replica, giveUp);
      case Shard.Leader _, Shard.Overloaded _, Shard.Rerouted _ -> close(latest, replica, giveUp);
      case Table.Lead _, Table.Follow _ -> closeAll(replica, giveUp);
      case null -> closeAll(replica, giveUp);
      default -> {}
    }
    while (!open.isEmpty() && open.firstEntry().getValue().since() < entries - MOST_ENTRIES_OPEN) {
      giveUp.accept(open.pollFirstEntry().getKey());
    }
  }

  private void took(Attempt query, Ref<?> replica) {
    open.computeIfAbsent(query, _ -> new Open(entries, new ArrayList<>())).replicas().add(replica);
    justTook.put(replica, query);
  }

  private void closeAll(Ref<?> replica, Consumer<Attempt> giveUp) {
    for (Attempt query : List.copyOf(open.keySet())) {
      while (has(query) && open.get(query).replicas().contains(replica)) {
        close(query, replica, giveUp);
      }
    }
  }

  private void close(Attempt query, Ref<?> replica, Consumer<Attempt> giveUp) {
    Open copies = open.get(query);
    if (copies != null && copies.replicas().remove(replica) && copies.replicas().isEmpty()) {
      open.remove(query);
      giveUp.accept(query);
    }
  }
}
