package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * What a scan or a count may answer. It is no snapshot, but it waits for the attempts that were
 * undecided when it came, since their clients may have been answered already.
 */
final class Survey {
  private static final long GO_ON = -1;

  private final SortedSet<Attempt> awaited;

  /** The keys that have been both there and absent. Any other is as it has been throughout. */
  private final SortedSet<Bytes> doubtful = new TreeSet<>();

  Survey(Collection<Attempt> undecided) {
    awaited = new TreeSet<>(undecided);
  }

  /** An attempt has written a key, which {@code flips} if that made it come or go. */
  void wrote(Attempt attempt, Bytes key, boolean flips) {
    if (awaited.contains(attempt)) {
      doubtful.remove(key);
    } else if (flips) {
      doubtful.add(key);
    }
  }

  void decided(Attempt attempt) {
    awaited.remove(attempt);
  }

  boolean isReady() {
    return awaited.isEmpty();
  }

  Shard.Counted counted(Attempt attempt, Contents contents, Context context) {
    long least =
        contents.keys() - doubtful.stream().filter(key -> contents.cell(key).isPresent()).count();
    List<Long> counts = LongStream.rangeClosed(least, least + doubtful.size()).boxed().toList();
    return new Shard.Counted(attempt, context.choose(counts));
  }

  /** A page, which may end at any key that ever was, or at {@code end}. */
  Shard.Keys page(Shard.Scan scan, long end, Contents contents, Context context) {
    var keys = new ArrayList<Bytes>();
    long reached = scan.cursor();
    Bytes key = contents.firstKeyFrom(reached);
    for (; key != null && Cursors.of(key) < end; key = contents.keyAfter(key)) {
      long cursor = Cursors.of(key);
      if (cursor > reached && context.choose(List.of(GO_ON, cursor)) != GO_ON) {
        return new Shard.Keys(scan.attempt(), keys, cursor);
      }
      reached = cursor;
      if (doubtful.contains(key)) {
        context.choose(List.of(Optional.<Bytes>empty(), Optional.of(key))).ifPresent(keys::add);
      } else if (contents.cell(key).isPresent()) {
        keys.add(key);
      }
    }
    return new Shard.Keys(scan.attempt(), keys, end);
  }
}
