package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Lost;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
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
 * Guesses which reads, scans and counts will never be answered. The model would watch their keys
 * for ever, since it lets any replica answer any copy at any time. A wrong guess is no violation:
 * it makes the check inconclusive.
 */
final class OpenQueries {
  /** A real shard refuses a read after half a second. This is many seconds of a busy one's life. */
  private static final int MOST_ENTRIES_OPEN = 200_000;

  /** {@code replicas} has those that have an unanswered copy, once for each. */
  private record Open(long since, Ref<?> client, List<Ref<?>> replicas) {}

  private final LinkedHashMap<Attempt, Open> open = new LinkedHashMap<>();

  /** The replicas whose latest deed was to take a query. */
  private final Map<Ref<?>, Attempt> justTook = new HashMap<>();

  /** The queries of which some copy was taken to be dropped. */
  private final Shelf<Attempt, Attempt> doubted;

  private long entries;

  OpenQueries(Shelves shelves) {
    doubted = shelves.create();
  }

  boolean has(Attempt query) {
    return open.containsKey(query);
  }

  /** Called when an answer fits no request that the model has. */
  void requireNotGivenUp(Attempt query) {
    if (doubted.get(query) != null) {
      throw new Lost("the guide gave up too early on an answer to " + query);
    }
  }

  void notice(Entry entry, Consumer<Attempt> giveUp) {
    entries++;
    Ref<?> replica = entry.machine();
    Attempt latest = justTook.isEmpty() ? null : justTook.remove(replica);
    switch (entry.message()) {
      case Shard.Read read -> took(read.attempt(), read.client(), replica);
      case Shard.Expire(var lookup) -> took(lookup.attempt(), lookup.client(), replica);
      case Shard.Scan scan -> took(scan.attempt(), scan.client(), replica);
      case Shard.Count count -> took(count.attempt(), count.client(), replica);
      case Shard.Voted voted -> close(voted.attempt(), replica, false, giveUp);
      case Shard.Keys keys -> close(keys.attempt(), replica, false, giveUp);
      case Shard.Counted counted -> close(counted.attempt(), replica, false, giveUp);
      case Shard.Leader(_, int node, int leader) when leader != node ->
          close(latest, replica, true, giveUp);
      case Shard.Overloaded _ when has(latest) && open.get(latest).client().equals(entry.to()) ->
          close(latest, replica, true, giveUp);
      case Table.Lead _, Table.Follow _ -> dropAll(replica, giveUp);
      case null -> dropAll(replica, giveUp);
      default -> {}
    }
    while (!open.isEmpty() && open.firstEntry().getValue().since() < entries - MOST_ENTRIES_OPEN) {
      Attempt old = open.pollFirstEntry().getKey();
      doubted.put(old, old);
      giveUp.accept(old);
    }
  }

  private void took(Attempt query, Ref<?> client, Ref<?> replica) {
    Open before = open.remove(query);
    var replicas = before == null ? new ArrayList<Ref<?>>() : before.replicas();
    replicas.add(replica);
    open.put(query, new Open(entries, client, replicas));
    justTook.put(replica, query);
  }

  private void dropAll(Ref<?> replica, Consumer<Attempt> giveUp) {
    for (Attempt query : List.copyOf(open.keySet())) {
      while (has(query) && open.get(query).replicas().contains(replica)) {
        close(query, replica, true, giveUp);
      }
    }
  }

  private void close(Attempt query, Ref<?> replica, boolean dropped, Consumer<Attempt> giveUp) {
    Open copies = open.get(query);
    if (copies == null || !copies.replicas().remove(replica)) {
      return;
    }
    if (dropped) {
      doubted.put(query, query);
    }
    if (copies.replicas().isEmpty()) {
      open.remove(query);
      giveUp.accept(query);
    }
  }
}
