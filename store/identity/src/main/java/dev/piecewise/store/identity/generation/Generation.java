package dev.piecewise.store.identity.generation;

import dev.piecewise.machine.Require;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * One history of a cluster, from its founding or a recovery until the next recovery.
 *
 * @param id a count of recoveries, followed by random bits. The count orders the generations that
 *     one set of witnesses has seen
 * @param ancestors the latest of those that it has gone on from, oldest first
 */
public record Generation(long id, List<Long> ancestors) {
  /** That of a cluster which has never been recovered, or only by a release without generations. */
  public static final Generation FIRST = new Generation(0, List.of());

  static final int MOST_ANCESTORS = 16;
  private static final int RANDOM_BITS = 40;

  public Generation {
    ancestors = List.copyOf(ancestors);
  }

  /** An id with a higher count than that of {@code highest}. */
  public static long idAfter(long highest, long random) {
    return ((countOf(highest) + 1) << RANDOM_BITS) | (random & ((1L << RANDOM_BITS) - 1));
  }

  /** Refuses a number that leaves no room for later generations. */
  public static long requireId(long id) {
    if (id < 0 || id >= 1L << 62) {
      throw new IllegalArgumentException(id + " is no generation");
    }
    return id;
  }

  static long countOf(long id) {
    return id >>> RANDOM_BITS;
  }

  /** As logs and subcommands print it. */
  public static String nameOf(long id) {
    return id == FIRST.id
        ? "0"
        : String.format(Locale.ROOT, "%d-%010x", countOf(id), id % (1L << RANDOM_BITS));
  }

  Generation followedBy(long next) {
    Require.that(countOf(next) > countOf(id), "a generation has a higher count than its parent");
    long forgotten = Math.max(0, ancestors.size() + 1 - MOST_ANCESTORS);
    return new Generation(
        next, Stream.concat(ancestors.stream(), Stream.of(id)).skip(forgotten).toList());
  }

  boolean descendsFrom(long other) {
    return other != id && (other == FIRST.id || ancestors.contains(other));
  }
}
