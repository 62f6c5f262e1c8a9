package dev.piecewise.store.coordinator;

import java.time.Duration;

/**
 * A coordinator's limits and pace. Waits are counted in ticks of one timer, which runs only while
 * there is work, so a transaction sets no timer of its own.
 *
 * @param eagerRetries how many conflicts are retried at once; later ones wait for a tick
 * @param quietTicks silence after which a shard's replicas are asked who leads
 * @param resendTicks silence after which a request is sent again; it doubles each time
 * @param downTicks a search for a leader after which new work for the shard is refused
 * @param patienceTicks the wait after which a request is withdrawn
 * @param withdrawTicks the further wait after which it is answered {@code InDoubt}
 * @param pageKeys the most keys to ask of a shard at once
 */
public record Settings(
    Duration tick,
    Door door,
    int eagerRetries,
    int quietTicks,
    int resendTicks,
    int downTicks,
    int patienceTicks,
    int withdrawTicks,
    int pageKeys) {

  /**
   * How much work is let in. Memory is counted in seats: one for a small request, and more for one
   * that is wide or heavy.
   *
   * @param seats the most that may be under way, and the most that may wait for a shard's leader
   * @param leastRequests the main window never shrinks below this
   * @param firstForAShard how wide a shard's window is at first; 0 if shards have none, and no
   *     window moves
   * @param waitingSeats requests that would make the queues longer are answered {@code TryAgain}
   * @param resultBytes the most that unfinished rounds may have read between them
   * @param slackMillis how much later than twice their best answers may come
   * @param periodTicks how often a queue is measured
   * @param growingPeriods a queue that grows for so many is no burst, and is cut short
   * @param holdTicks how long a request that is not patient then waits, at least
   */
  public record Door(
      int seats,
      int leastRequests,
      int firstForAShard,
      int waitingSeats,
      long resultBytes,
      int slackMillis,
      int periodTicks,
      int growingPeriods,
      int holdTicks) {
    static final Door PRODUCTION = new Door(8_192, 16, 4, 65_536, 64 << 20, 25, 10, 3, 2);

    /** So many seats, and no queue. */
    public static Door fixed(int seats) {
      return new Door(seats, seats, 0, 0, PRODUCTION.resultBytes, 0, 1, 1, 1);
    }

    boolean adapts() {
      return firstForAShard > 0;
    }
  }

  /** Patient enough that a client does not notice a change of leader. */
  public static Settings production() {
    return new Settings(Duration.ofMillis(10), Door.PRODUCTION, 4, 3, 10, 200, 400, 100, 1000);
  }
}
