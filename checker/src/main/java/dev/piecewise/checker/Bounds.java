package dev.piecewise.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How much of each fault a run may have, and how many messages may wait. Immutable. */
public final class Bounds {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  /** What can be bounded. */
  public enum Limit {
    CRASHES,
    DAMAGED_DISKS,
    DUPLICATES,
    TIMERS,
    MISHAPS,
    IN_FLIGHT,
    QUEUED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  private final int[] most;

  private Bounds(int... most) {
    this.most = most;
  }

  /**
   * No crashes or duplicates, and no limit on the rest.
   *
   * <p>Crashes, damaged disks and duplicates find the bugs of recovery and of resends; that gain
   * was not measured. They are off since each multiplies the states. Allow those that the piece
   * promises to survive. No journal entry covers these defaults; journal/replication-checks.md has
   * the sizes of searches with a crash.
   */
  public static Bounds standard() {
    return new Bounds(0, 0, 0, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED);
  }

  public Bounds crashes(int most) {
    return with(Limit.CRASHES, most);
  }

  /** How many of the crashes may end on an empty or older disk. */
  public Bounds damagedDisks(int most) {
    return with(Limit.DAMAGED_DISKS, most);
  }

  public Bounds duplicates(int most) {
    return with(Limit.DUPLICATES, most);
  }

  /** How many timers and suspicions may fire. */
  public Bounds timers(int most) {
    return with(Limit.TIMERS, most);
  }

  public Bounds mishaps(int most) {
    return with(Limit.MISHAPS, most);
  }

  /** How many remote messages may be in flight at once. */
  public Bounds inFlight(int most) {
    return with(Limit.IN_FLIGHT, most);
  }

  /** How many local messages may wait at once, on all nodes together. */
  public Bounds queued(int most) {
    return with(Limit.QUEUED, most);
  }

  public Bounds with(Limit limit, int value) {
    if (value < 0) {
      throw new IllegalArgumentException("the bound on " + limit + " is negative");
    }
    int[] changed = most.clone();
    changed[limit.ordinal()] = value;
    return new Bounds(changed);
  }

  public int most(Limit limit) {
    return most[limit.ordinal()];
  }

  /** Smaller bounds that lead up to these, ending with these. Shallow bugs then show early. */
  public List<Bounds> rising() {
    int largest = IntStream.of(most).filter(each -> each != UNLIMITED).max().orElse(0);
    var passes = new ArrayList<Bounds>();
    for (int cap = 1; cap < largest; cap *= 2) {
      int[] capped = most.clone();
      for (int at = 0; at < capped.length; at++) {
        capped[at] = capped[at] == UNLIMITED ? UNLIMITED : Math.min(capped[at], cap);
      }
      passes.add(new Bounds(capped));
    }
    passes.add(this);
    return passes;
  }

  @Override
  public String toString() {
    return Stream.of(Limit.values())
        .filter(limit -> most(limit) != UNLIMITED)
        .map(limit -> most(limit) == 0 ? "no " + limit : limit + " <= " + most(limit))
        .collect(Collectors.joining(", "));
  }
}
