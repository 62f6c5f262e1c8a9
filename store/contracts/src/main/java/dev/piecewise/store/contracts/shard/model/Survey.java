package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What a scan or a count may answer. It is no snapshot, but it waits for the attempts that were
 * undecided when it came, since their clients may have been answered already.
 */
final class Survey {
  private final SortedSet<Attempt> awaited;
  private final SortedSet<Bytes> always = new TreeSet<>();
  private final SortedSet<Bytes> sometimes = new TreeSet<>();

  Survey(Contents contents, Collection<Attempt> undecided) {
    awaited = new TreeSet<>(undecided);
    contents.cells().keySet().forEach(key -> startWatching(key, contents));
  }

  void decided(Attempt attempt, Contents before, Contents after) {
    boolean earlier = awaited.remove(attempt);
    for (Bytes key : after.cells().keySet()) {
      if (after.cell(key).equals(before.cell(key))) {
        continue;
      }
      if (earlier) {
        startWatching(key, after);
      } else if (after.cell(key).isPresent()) {
        sometimes.add(key);
      } else {
        always.remove(key);
      }
    }
  }

  boolean isReady() {
    return awaited.isEmpty();
  }

  Shard.Counted counted(Attempt attempt, Context context) {
    int doubtful = sometimes.size() - always.size();
    return new Shard.Counted(attempt, (long) always.size() + context.choose(doubtful + 1));
  }

  /** A page, which may end at any key that ever was, or at {@code end}. */
  Shard.Keys page(Shard.Scan scan, long end, Contents contents, Context context) {
    var stops = new TreeSet<>(List.of(end));
    contents.cells().keySet().forEach(key -> stops.add(Cursors.of(key)));
    long next = context.choose(List.copyOf(stops.subSet(scan.cursor(), false, end, true)));
    var keys = new ArrayList<Bytes>();
    for (Bytes key : sometimes) {
      boolean within = Cursors.of(key) >= scan.cursor() && Cursors.of(key) < next;
      if (within && (always.contains(key) || context.chooseBoolean())) {
        keys.add(key);
      }
    }
    keys.sort(Comparator.comparingLong(Cursors::of));
    return new Shard.Keys(scan.attempt(), keys, next);
  }

  private void startWatching(Bytes key, Contents contents) {
    if (contents.cell(key).isPresent()) {
      always.add(key);
      sometimes.add(key);
    } else {
      always.remove(key);
      sometimes.remove(key);
    }
  }
}
