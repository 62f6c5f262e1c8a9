package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * What a scan or a count may answer. It is no snapshot, but it waits for the attempts that were
 * undecided when it came, since their clients may have been answered already.
 */
final class ModelScan {
  private static final long GO_ON = -1;
  private static final long FORGOTTEN = -2;

  private final SortedMap<SubtransactionId, HeldVote> awaited;

  /** The keys that have been both there and absent. Any other is as it has been throughout. */
  private final SortedSet<Bytes> doubtful = new TreeSet<>();

  /** The spans that had been split before it came. Only a deposed leader still has one. */
  private final List<SlotRange> bygone;

  ModelScan(SortedMap<SubtransactionId, HeldVote> undecided, List<SlotRange> bygone) {
    this.bygone = bygone;
    awaited = new TreeMap<>(undecided);
  }

  /** An attempt has written a key, which {@code flips} if that made it come or go. */
  void wrote(SubtransactionId part, Bytes key, boolean flips) {
    if (awaited.containsKey(part)) {
      doubtful.remove(key);
    } else {
      wrote(key, flips);
    }
  }

  /** The same for a write that nobody awaits. */
  void wrote(Bytes key, boolean flips) {
    if (flips) {
      doubtful.add(key);
    }
  }

  void decided(SubtransactionId part) {
    awaited.remove(part);
  }

  boolean isReadyFor(SlotRange slotRange) {
    return !bygone.contains(slotRange)
        && awaited.values().stream().noneMatch(vote -> vote.touches(slotRange));
  }

  Shard.Counted counted(
      AttemptId attemptId, SlotRange slotRange, ShardContents shardContents, Context context) {
    List<Bytes> within =
        doubtful.stream().filter(key -> slotRange.contains(Slots.of(key))).toList();
    long least =
        shardContents.keys(slotRange)
            - within.stream().filter(key -> shardContents.cell(key).isPresent()).count();
    List<Long> counts = LongStream.rangeClosed(least, least + within.size()).boxed().toList();
    return new Shard.Counted(attemptId, slotRange, context.choose(counts));
  }

  /** A page, which may end at any key that ever was, or with the span. */
  Shard.Keys page(
      Shard.Scan scan, SlotRange slotRange, ShardContents shardContents, Context context) {
    if (scan.prefix().isPresent()) {
      return pageOfRange(scan, shardContents, context);
    }
    long end = ScanCursors.startOf(slotRange.last() + 1);
    var keys = new ArrayList<Bytes>();
    long reached = scan.cursor();
    Bytes key = shardContents.firstKeyFrom(reached);
    for (; key != null && ScanCursors.of(key) < end; key = shardContents.keyAfter(key)) {
      long cursor = ScanCursors.of(key);
      if (cursor > reached && context.choose(List.of(GO_ON, cursor)) != GO_ON) {
        return new Shard.Keys(scan.attempt(), keys, cursor);
      }
      reached = cursor;
      shown(key, shardContents, context).ifPresent(keys::add);
    }
    return new Shard.Keys(scan.attempt(), keys, end);
  }

  private Shard.Keys pageOfRange(Shard.Scan scan, ShardContents shardContents, Context context) {
    List<Bytes> range = shardContents.keysWith(scan.prefix().orElseThrow());
    int passed = -1;
    if (!KeyRanges.asksForFirstPage(scan.cursor())) {
      // A key that has been deleted may have been forgotten.
      List<Bytes> named =
          KeyRanges.namedBy(scan.cursor(), range).stream()
              .filter(
                  key ->
                      (!doubtful.contains(key) && shardContents.cell(key).isPresent())
                          || context.choose(List.of(GO_ON, FORGOTTEN)) == GO_ON)
              .toList();
      if (named.size() != 1) {
        return new Shard.Keys(scan.attempt(), List.of(), KeyRanges.LOST);
      }
      passed = range.indexOf(named.getFirst());
    }
    Map<Long, List<Bytes>> byPlace = range.stream().collect(Collectors.groupingBy(ScanCursors::of));
    var keys = new ArrayList<Bytes>();
    for (Bytes key : range.subList(passed + 1, range.size())) {
      shown(key, shardContents, context).ifPresent(keys::add);
      long cursor = context.choose(endsAfter(key, byPlace.get(ScanCursors.of(key))));
      if (cursor != GO_ON) {
        return new Shard.Keys(scan.attempt(), keys, cursor);
      }
    }
    return new Shard.Keys(scan.attempt(), keys, KeyRanges.START);
  }

  /** The shard may have forgotten some of the keys that share a cursor, and then uses that. */
  private static List<Long> endsAfter(Bytes key, List<Bytes> atItsPlace) {
    List<Long> cursors = KeyRanges.cursorsAfter(key);
    var ends = new ArrayList<>(List.of(GO_ON));
    ends.addAll(cursors.subList(0, cursors.indexOf(KeyRanges.cursorAfter(key, atItsPlace)) + 1));
    return ends;
  }

  /** A key with an expiry may be overdue, and is then left out. */
  private Optional<Bytes> shown(Bytes key, ShardContents shardContents, Context context) {
    return doubtful.contains(key) || shardContents.expiring.contains(key)
        ? context.choose(List.of(Optional.<Bytes>empty(), Optional.of(key)))
        : Optional.of(key).filter(_ -> shardContents.cell(key).isPresent());
  }
}
