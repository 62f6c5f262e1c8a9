package dev.piecewise.store.identity.quorum;

import java.time.Duration;

/** The times on which a lease's safety rests. */
public final class LeaseTimes {
  /** A node serves for so long after it has sent a renewal that a quorum grants. */
  public static final Duration LEASE = Duration.ofSeconds(10);

  /** A witness takes a lease to have ended after so long. The rest allows for clocks' rates. */
  public static final Duration SILENCE = Duration.ofSeconds(12);

  /** Between renewals, and between the repeats of any other call. */
  public static final Duration TICK = Duration.ofSeconds(1);

  private LeaseTimes() {}
}
