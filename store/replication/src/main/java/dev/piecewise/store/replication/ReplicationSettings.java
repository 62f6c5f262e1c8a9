package dev.piecewise.store.replication;

import dev.piecewise.store.contracts.log.Log;
import java.time.Duration;

/** A replica's tunables. Safety depends on none of them. */
public record ReplicationSettings(Timing timing, Batching batching, Retention retention) {
  /** The timers are slow because they are only a backstop: suspicion of a node is the fast path. */
  public static ReplicationSettings standard() {
    return new ReplicationSettings(
        new Timing(
            Duration.ofMillis(500),
            Duration.ofSeconds(2),
            Duration.ofMillis(100),
            Duration.ofMillis(10),
            4,
            10),
        new Batching(256, 64 << 10, 16, 4 * Log.PACE, 64),
        new Retention(64, 64L << 20, 1L << 30));
  }

  /**
   * For one of several replicas on a node, all of which may be waiting for the same follower at
   * once.
   *
   * @param nodeBytes the most that they may keep together for followers
   */
  public ReplicationSettings sharing(long nodeBytes, int replicas) {
    long share = nodeBytes / replicas;
    return with(
        new Retention(
            retention.step(),
            Math.min(retention.bytesForSilent(), share / 4),
            Math.min(retention.bytesForSlow(), share)));
  }

  /**
   * For one of several logs that are led from one node. When it returns, it is given them back one
   * after another, and not all while its code is still being compiled.
   */
  public ReplicationSettings staggered(int turn) {
    int beats = timing.handBackBeats + Math.floorMod(turn, timing.handBackBeats + 1);
    return with(
        new Timing(
            timing.heartbeat,
            timing.patience,
            timing.retry,
            timing.gathering,
            timing.silentBeats,
            beats));
  }

  public ReplicationSettings with(Timing other) {
    return new ReplicationSettings(other, batching, retention);
  }

  public ReplicationSettings with(Batching other) {
    return new ReplicationSettings(timing, other, retention);
  }

  public ReplicationSettings with(Retention other) {
    return new ReplicationSettings(timing, batching, other);
  }

  /**
   * @param patience how long a follower waits for its leader, before a random extra
   * @param retry the first wait between attempts at election; it doubles up to {@code patience}
   * @param gathering how long entries are held back from the {@link Understudy}
   * @param silentBeats how many unanswered heartbeats make a follower count as unreachable
   * @param handBackBeats for how many heartbeats the preferred leader must keep up before it is
   *     handed the lead; 0 for never
   */
  public record Timing(
      Duration heartbeat,
      Duration patience,
      Duration retry,
      Duration gathering,
      int silentBeats,
      int handBackBeats) {}

  /**
   * @param entries the most in one message
   * @param bytes a message takes no more entries once it is this large
   * @param window how many messages of entries may be on their way to one follower
   * @param backlog how many commands may wait for a follower's client; at least {@link Log#PACE}
   * @param gathered how many entries may be held back from the {@link Understudy}
   */
  public record Batching(int entries, int bytes, int window, int backlog, int gathered) {}

  /**
   * How long commands are kept once the client has saved them. A follower that needs one that is
   * gone must copy the client's whole state, so the log waits for it, within limits.
   *
   * @param step the fewest commands that are worth forgetting at a time
   * @param bytesForSilent roughly how much is kept for a follower that is unreachable
   * @param bytesForSlow roughly how much is kept for one that answers, but lags or is copying
   */
  public record Retention(int step, long bytesForSilent, long bytesForSlow) {
    /** Forgets each command as soon as it is saved. */
    public static final Retention NONE = new Retention(1, 0, 0);
  }
}
