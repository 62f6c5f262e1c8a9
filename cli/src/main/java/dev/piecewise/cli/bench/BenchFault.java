package dev.piecewise.cli.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A fault whose stall is measured. Most are aimed at the hottest shard, or its leader. */
enum BenchFault {
  /** The busiest node that leads no shard. */
  KILL_COORDINATOR(250),
  KILL_LEADER(500),
  PAUSE(1_000),
  CUT_OFF(1_000),
  SPLIT(500),
  MOVE(500),
  /** The lead alone goes to another member, as in the balancer's moves. */
  HAND_OVER(100),
  /** Every node at once. Its limit is on the wait beyond the pause itself. */
  PAUSE_ALL(2_000);

  /** The longest stall that is acceptable. */
  final int limitMs;

  BenchFault(int limitMs) {
    this.limitMs = limitMs;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
