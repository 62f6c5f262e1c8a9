package dev.piecewise.store.frontend.monitor;

import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Wait;
import java.util.Optional;
import java.util.StringJoiner;

/** What one request to a coordinator has waited for, and for how long. */
final class RequestTrace {
  private final long beganNanos;
  private Wait wait = Wait.ADMISSION;
  private long sinceNanos;
  private long admissionNanos;
  private long leaderNanos;
  private long shardsNanos;
  private long retryNanos;
  private int rounds;

  /** That of the latest vote, or -1. */
  private int lastSlot = -1;

  RequestTrace(long nowNanos) {
    beganNanos = nowNanos;
    sinceNanos = nowNanos;
  }

  void waitsFor(Wait next, long nowNanos) {
    long nanos = nowNanos - sinceNanos;
    switch (wait) {
      case ADMISSION -> admissionNanos += nanos;
      case LEADER -> leaderNanos += nanos;
      case SHARDS, LOCK -> shardsNanos += nanos;
      case RETRY -> retryNanos += nanos;
      // It may go on after an early answer.
      case NOTHING -> {
        return;
      }
    }
    rounds += next == Wait.SHARDS ? 1 : 0;
    wait = next;
    sinceNanos = nowNanos;
  }

  void voted(int slot) {
    lastSlot = hasEnded() ? lastSlot : slot;
  }

  /** From then on it does not change. */
  boolean hasEnded() {
    return wait == Wait.NOTHING;
  }

  boolean beganSince(long nanos) {
    return beganNanos - nanos >= 0;
  }

  /** Accounts for all the time of a client's request, of which this one was a part. */
  String explain(long receivedNanos, long answeredNanos, Optional<ShardMap> map) {
    var text = new StringJoiner(" ");
    text.add("queue=" + (beganNanos - receivedNanos) / 1_000 + "us");
    text.add("admission=" + admissionNanos / 1_000 + "us");
    text.add("leader=" + leaderNanos / 1_000 + "us");
    text.add("shards=" + shardsNanos / 1_000 + "us");
    text.add("retry=" + retryNanos / 1_000 + "us");
    text.add("reply=" + (answeredNanos - sinceNanos) / 1_000 + "us");
    text.add("rounds=" + rounds);
    if (lastSlot >= 0 && map.isPresent()) {
      text.add("last-shard=" + map.get().ownerOf(lastSlot).shard());
    }
    return text.toString();
  }
}
