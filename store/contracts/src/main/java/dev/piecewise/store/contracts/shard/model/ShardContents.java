package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** A shard's keys and ids, as its committed attempts have left them. */
public final class ShardContents {
  /** An id's outcome, and the generation in which it was claimed. */
  public record IdRecord(RecordedOutcome outcome, long generation) {}

  private static final Bytes LEAST_SUFFIX = Bytes.wrap(new byte[1]);

  final SpillableMap<Bytes, IdRecord> ids;

  /** By cursor and then by key, which is the order of a scan. */
  private final SpillableMap<Bytes, VersionedValue> cells;

  /** How many keys have a value, for each slot that has any. */
  private final NavigableMap<Integer, Long> keys = new TreeMap<>();

  /** The keys that have an expiry. */
  final NavigableSet<Bytes> expiring = new TreeSet<>();

  public ShardContents(SpillableMaps spillableMaps) {
    ids = spillableMaps.create();
    cells = spillableMaps.create();
  }

  public VersionedValue cell(Bytes key) {
    VersionedValue versionedValue = cells.get(placeOf(key));
    return versionedValue == null ? VersionedValue.ABSENT : versionedValue;
  }

  /** Returns whether the key came or went. */
  public boolean put(Bytes key, VersionedValue versionedValue) {
    boolean flips = cell(key).isPresent() != versionedValue.isPresent();
    if (flips) {
      keys.merge(Slots.of(key), versionedValue.isPresent() ? 1L : -1L, Long::sum);
      keys.remove(Slots.of(key), 0L);
    }
    if (versionedValue.expiry().isPresent()) {
      expiring.add(key);
    } else {
      expiring.remove(key);
    }
    cells.put(placeOf(key), versionedValue);
    return flips;
  }

  public void put(Bytes id, IdRecord outcome) {
    ids.put(id, outcome);
  }

  public boolean knows(Bytes id) {
    return ids.get(id) != null;
  }

  /** How many keys have a value. */
  long keys(SlotRange slotRange) {
    return keys.subMap(slotRange.first(), slotRange.last() + 1).values().stream()
        .mapToLong(it -> it)
        .sum();
  }

  Optional<RecordedOutcome> outcome(Bytes id) {
    return Optional.ofNullable(ids.get(id)).map(IdRecord::outcome);
  }

  Vote vote(Subtransaction subtransaction, VoteEvaluator voteEvaluator) {
    return voteEvaluator.vote(subtransaction, this::cell, this::outcome);
  }

  /** Makes a vote's writes, and tells of each key whether it came or went. */
  void commit(HeldVote heldVote, BiConsumer<Bytes, Boolean> written) {
    if (heldVote.writes()) {
      heldVote
          .judge()
          .writes(heldVote.part(), this::cell)
          .forEach((key, versionedValue) -> written.accept(key, put(key, versionedValue)));
      heldVote
          .part()
          .claim()
          .ifPresent(it -> put(it.id(), new IdRecord(it.outcome(), heldVote.judge().generation())));
    }
  }

  /** The first key that was ever written, from a cursor on; or null. */
  Bytes firstKeyFrom(long cursor) {
    return keyAt(cells.ceiling(Bytes.ofLong(cursor)));
  }

  Bytes keyAfter(Bytes key) {
    return keyAt(cells.ceiling(placeOf(key).concat(LEAST_SUFFIX)));
  }

  /**
   * Those of the keys that were ever written which are in one of the {@link KeyRanges}, in order.
   */
  List<Bytes> keysWith(Bytes prefix) {
    int slot = Slots.of(prefix);
    return Stream.iterate(
            firstKeyFrom(ScanCursors.startOf(slot)),
            key -> key != null && Slots.of(key) == slot,
            this::keyAfter)
        .filter(key -> KeyRanges.contains(prefix, key))
        .sorted()
        .toList();
  }

  private static Bytes placeOf(Bytes key) {
    return Bytes.ofLong(ScanCursors.of(key)).concat(key);
  }

  private static Bytes keyAt(Bytes place) {
    return place == null ? null : place.slice(Long.BYTES, place.length());
  }
}
