package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A shard's keys and ids, as its committed attempts have left them. */
public final class Contents {
  /** An id's outcome, and the generation in which it was claimed. */
  public record Dated(Outcome outcome, long generation) {}

  private static final Bytes LEAST_SUFFIX = Bytes.wrap(new byte[1]);

  final Shelf<Bytes, Dated> ids;

  /** By cursor and then by key, which is the order of a scan. */
  private final Shelf<Bytes, Cell> cells;

  /** How many keys have a value, for each slot that has any. */
  private final NavigableMap<Integer, Long> keys = new TreeMap<>();

  public Contents(Shelves shelves) {
    ids = shelves.create();
    cells = shelves.create();
  }

  public Cell cell(Bytes key) {
    Cell cell = cells.get(placeOf(key));
    return cell == null ? Cell.ABSENT : cell;
  }

  /** Returns whether the key came or went. */
  public boolean put(Bytes key, Cell cell) {
    boolean flips = cell(key).isPresent() != cell.isPresent();
    if (flips) {
      keys.merge(Slots.of(key), cell.isPresent() ? 1L : -1L, Long::sum);
      keys.remove(Slots.of(key), 0L);
    }
    cells.put(placeOf(key), cell);
    return flips;
  }

  public void put(Bytes id, Dated outcome) {
    ids.put(id, outcome);
  }

  public boolean knows(Bytes id) {
    return ids.get(id) != null;
  }

  /** How many keys have a value. */
  long keys(Span span) {
    return keys.subMap(span.first(), span.last() + 1).values().stream().mapToLong(it -> it).sum();
  }

  Optional<Outcome> outcome(Bytes id) {
    return Optional.ofNullable(ids.get(id)).map(Dated::outcome);
  }

  Vote vote(Part part, Judge judge) {
    return judge.vote(part, this::cell, this::outcome);
  }

  /** Makes a vote's writes, and tells of each key whether it came or went. */
  void commit(Held held, BiConsumer<Bytes, Boolean> written) {
    if (held.writes()) {
      held.judge()
          .writes(held.part(), this::cell)
          .forEach((key, cell) -> written.accept(key, put(key, cell)));
      held.part()
          .claim()
          .ifPresent(it -> put(it.id(), new Dated(it.outcome(), held.judge().generation())));
    }
  }

  /** The first key that was ever written, from a cursor on; or null. */
  Bytes firstKeyFrom(long cursor) {
    return keyAt(cells.ceiling(Bytes.ofLong(cursor)));
  }

  Bytes keyAfter(Bytes key) {
    return keyAt(cells.ceiling(placeOf(key).concat(LEAST_SUFFIX)));
  }

  private static Bytes placeOf(Bytes key) {
    return Bytes.ofLong(Cursors.of(key)).concat(key);
  }

  private static Bytes keyAt(Bytes place) {
    return place == null ? null : place.slice(Long.BYTES, place.length());
  }
}
