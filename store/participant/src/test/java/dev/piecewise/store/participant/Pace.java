package dev.piecewise.store.participant;

import java.util.random.RandomGenerator;

/**
 * What links and commits take in a {@link Simulation}.
 *
 * @param linkMicros one way between nodes, with up to half as much again at random
 * @param commitMicros the mean time from a write to its acknowledgement
 * @param uneven whether commits have a long tail
 */
record Pace(long linkMicros, long commitMicros, boolean uneven) {
  /** A round trip of 1 ms to the followers, and a sync of 2 ms. */
  static final Pace STEADY = new Pace(500, 3_000, false);

  private static final int COMMITS_PER_HICCUP = 2_000;

  /** Commits with which a shard votes in about this time, links included. */
  static Pace ofRound(int millis, long linkMicros) {
    return new Pace(linkMicros, 1_000L * millis - 5 * linkMicros / 2, true);
  }

  long link(RandomGenerator random) {
    return linkMicros + random.nextLong(linkMicros / 2);
  }

  /** A fifth is exponential. A hiccup adds up to two commits, and delays the writes behind it. */
  long commit(RandomGenerator random) {
    if (!uneven) {
      return commitMicros;
    }
    long hiccup = random.nextInt(COMMITS_PER_HICCUP) == 0 ? random.nextLong(2 * commitMicros) : 0;
    return (long) (commitMicros * (0.8 + 0.2 * random.nextExponential())) + hiccup;
  }

  /** A round trip to the followers, with no sync. */
  long confirmation() {
    return 2 * linkMicros;
  }
}
