package dev.piecewise.store.contracts.store;

import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.ArrayList;
import java.util.List;

/**
 * Who owns which slots, as far as the holder knows. It is only a hint: a shard refuses slots that
 * are not its own.
 *
 * @param epoch a map with a higher one is newer
 * @param ranges in order, covering every slot once; a shard may own several
 */
public record ShardMap(long epoch, List<Range> ranges) {
  /** A shard and the nodes of its replicas, with the preferred leader first. */
  public record Owner(int shard, List<Integer> nodes) {
    /** The name of this shard's machines on each of its nodes. */
    public String name() {
      return Integer.toString(shard);
    }
  }

  /** The slots from {@code first} to {@code last}, both included. */
  public record Range(int first, int last, Owner owner) {}

  public ShardMap {
    ranges = List.copyOf(ranges);
    int next = 0;
    for (Range range : ranges) {
      Require.that(range.first() == next && range.last() >= next, "slot ranges follow each other");
      next = range.last() + 1;
    }
    Require.that(next == Slots.COUNT, "every slot has an owner");
  }

  /** A first map: shard {@code k} lives on {@code nodes.get(k)}, and all get equal shares. */
  public static ShardMap even(List<List<Integer>> nodes) {
    var ranges = new ArrayList<Range>();
    for (int shard = 0; shard < nodes.size(); shard++) {
      int first = shard * Slots.COUNT / nodes.size();
      int next = (shard + 1) * Slots.COUNT / nodes.size();
      ranges.add(new Range(first, next - 1, new Owner(shard, List.copyOf(nodes.get(shard)))));
    }
    return new ShardMap(1, ranges);
  }

  public Owner ownerOf(int slot) {
    return rangeOf(slot).owner();
  }

  public Range rangeOf(int slot) {
    int low = 0;
    int high = ranges.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).last() < slot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ranges.get(low);
  }

  /** Each shard once, in the order of their first slots. */
  public List<Owner> owners() {
    return ranges.stream().map(Range::owner).distinct().toList();
  }

  public List<Range> rangesOf(int shard) {
    return ranges.stream().filter(range -> range.owner().shard() == shard).toList();
  }
}
