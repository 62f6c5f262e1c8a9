package dev.piecewise.store.identity.lease;

import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Moment;

/**
 * Until when a process may act as its node. It must hold by both clocks, since either may have
 * missed a pause.
 */
public record Lease(long untilElapsedMillis, long untilWallMillis) {
  public static final Lease NONE = new Lease(Long.MIN_VALUE, Long.MIN_VALUE);

  static Lease from(Moment sent) {
    long length = LeaseTimes.LEASE.toMillis();
    return new Lease(sent.elapsedMillis() + length, sent.wallMillis() + length);
  }

  public boolean isHeldAt(long elapsedMillis, long wallMillis) {
    return elapsedMillis < untilElapsedMillis && wallMillis < untilWallMillis;
  }
}
