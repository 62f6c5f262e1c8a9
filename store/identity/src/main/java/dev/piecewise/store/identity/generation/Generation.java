package dev.piecewise.store.identity.generation;

import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * One history of a cluster, from its founding or a recovery until the next recovery.
 *
 * <p>A <em>fork</em> is a generation that makes a copy of a cluster a cluster of its own.
 *
 * @param id a count of forks, a count of recoveries, and random bits. The counts order the
 *     generations that one set of witnesses has seen
 * @param ancestors the latest of those that it has gone on from, and the last fork, oldest first
 */
public record Generation(long id, List<Long> ancestors) {
  /** That of a cluster which has never been recovered, or only by a release without generations. */
  public static final Generation FIRST = new Generation(0, List.of());

  static final int MOST_ANCESTORS = 16;
  private static final int RANDOM_BITS = 40;
  private static final int RECOVERY_BITS = 12;

  public Generation {
    ancestors = List.copyOf(ancestors);
  }

  /** An id with a higher count than that of {@code highest}. */
  public static long idAfter(long highest, long random) {
    return ((countOf(highest) + 1) << RANDOM_BITS) | (random & ((1L << RANDOM_BITS) - 1));
  }

  /** The same, for a fork. */
  public static long forkAfter(long highest, long random) {
    return idAfter(highest, random) + (1L << (RECOVERY_BITS + RANDOM_BITS));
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

  private static long forksIn(long id) {
    return countOf(id) >>> RECOVERY_BITS;
  }

  /**
   * The id of the last fork that this generation is or descends from, or 0. It tells a cluster from
   * the others of its founding, and no other recovery changes it.
   */
  public long fork() {
    return forksIn(id) == 0
        ? FIRST.id
        : ancestors.stream().filter(it -> forksIn(it) == forksIn(id)).findFirst().orElse(id);
  }

  /** As logs and subcommands print it. */
  public static String nameOf(long id) {
    return id == FIRST.id
        ? "0"
        : String.format(
            Locale.ROOT, "%d-%010x", countOf(id) % (1 << RECOVERY_BITS), id % (1L << RANDOM_BITS));
  }

  Generation followedBy(long next) {
    Require.that(countOf(next) > countOf(id), "a generation has a higher count than its parent");
    var kept = new ArrayList<>(ancestors);
    kept.add(id);
    if (kept.size() > MOST_ANCESTORS) {
      kept.remove(forksIn(id) > 0 && kept.getFirst() == fork() ? 1 : 0);
    }
    return new Generation(next, kept);
  }

  boolean descendsFrom(long other) {
    return other != id && (other == FIRST.id || ancestors.contains(other));
  }
}
