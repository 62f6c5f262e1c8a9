package dev.piecewise.store.coordinator;

import java.time.Duration;

/**
 * A coordinator's limits and pace. Waits are counted in ticks of one timer, which runs only while
 * there is work, so a transaction sets no timer of its own.
 *
 * @param maxOpen requests beyond this many are answered {@code TryAgain}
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
    int maxOpen,
    int eagerRetries,
    int quietTicks,
    int resendTicks,
    int downTicks,
    int patienceTicks,
    int withdrawTicks,
    int pageKeys) {

  /** Patient enough that a client does not notice a change of leader. */
  public static Settings production() {
    return new Settings(Duration.ofMillis(10), 8192, 4, 3, 10, 200, 400, 100, 1000);
  }
}
