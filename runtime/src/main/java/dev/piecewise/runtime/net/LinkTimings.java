package dev.piecewise.runtime.net;

import java.time.Duration;

/**
 * How long a node's links wait, in ticks. Below 32 nodes the waits are short, since a dead node
 * holds much of the data. They grow up to 128 nodes: among so many some machine is always stalled,
 * and most links carry so little that pings and handshakes would outnumber the messages. See
 * journal/sparse-links.md.
 *
 * @param baseSuspicionTicks how long a ping may go unanswered in a small cluster
 * @param scale from 1 to 8
 */
public record LinkTimings(int baseSuspicionTicks, int scale) {
  public static final Duration TICK = Duration.ofMillis(25);

  /** A link that is kept open is pinged after so much silence. */
  static final int KEEP_OPEN_PING_TICKS = 600;

  private static final int NODES_FOR_A_STEP = 16;
  private static final int MOST_SCALE = 8;

  public static LinkTimings of(Duration patience, int nodes) {
    return new LinkTimings(
        (int) Math.max(1, patience.dividedBy(TICK)),
        Math.clamp(nodes / NODES_FOR_A_STEP, 1, MOST_SCALE));
  }

  public boolean isClusterLarge() {
    return scale > 1;
  }

  /** So much silence from a watched peer earns a ping. */
  public int pingTicks() {
    return Math.max(2, scale);
  }

  /**
   * The last message of an exchange has no answer. If nobody watches the peer, its ping waits so
   * long. Several frames without an answer are likelier to show a broken link than one.
   */
  int unwatchedPingTicks(int unansweredFrames) {
    return unansweredFrames > 1 || !isClusterLarge() ? 48 : KEEP_OPEN_PING_TICKS;
  }

  /** A prompt peer may leave a ping unanswered for so long. */
  public int leastSuspicionTicks() {
    return Math.max(baseSuspicionTicks, isClusterLarge() ? 2 * scale : 0);
  }

  /** One that has lately been late may take up to so long, unless the least is more. */
  int mostSuspicionTicks() {
    return Math.max(12, 4 * scale);
  }

  /** TCP backs off for a long time after a cut, so a new connection heals sooner than the old. */
  int hangUpTicks() {
    return leastSuspicionTicks() + 40 * Math.ceilDiv(scale, 2);
  }

  /** While heartbeats are answered, the network is whole and the peer's loop is only slow. */
  int hangUpOnALivePeerTicks() {
    return leastSuspicionTicks() + 200;
  }

  /** For a dial that nothing has answered, which TCP repeats only after a second. */
  int redialTicks() {
    return leastSuspicionTicks() + 12 * scale;
  }

  /** For how long after its last message a link is kept open by pings. */
  int keepOpenTicks() {
    return isClusterLarge() ? (int) Duration.ofMinutes(30).dividedBy(TICK) : 0;
  }
}
