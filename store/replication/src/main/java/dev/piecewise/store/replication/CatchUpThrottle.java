package dev.piecewise.store.replication;

/**
 * Paces a follower that is catching up. Its node serves clients too, and may be catching up in a
 * hundred logs at once, so full windows would put seconds of work ahead of every request. It is
 * sent one burst at a time, of twice what the log has grown by since the last, and a little more.
 */
final class CatchUpThrottle {
  private final int least;

  /** The entries in the last burst, and the commit index then. Both 0 for one that keeps up. */
  private long burst;

  private long committed;

  CatchUpThrottle(int least) {
    this.least = least;
  }

  /**
   * A burst at most doubles, since a follower that was away has missed a lot of growth. It does so
   * too if nothing has committed: then the log is idle, or is waiting for this follower.
   */
  long nextBurst(long commitIndex) {
    long growth = commitIndex - committed;
    burst = least + 2 * (growth == 0 ? burst : Math.min(burst, growth));
    committed = commitIndex;
    return burst;
  }

  void reset() {
    burst = 0;
    committed = 0;
  }
}
