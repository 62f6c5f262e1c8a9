package dev.piecewise.audit.history;

import java.time.Duration;

/** Makes the clients who write hold still for a moment. Those who only read go on. */
public final class Lull {
  private volatile long endNanos = System.nanoTime();

  public void begin(Duration length) {
    endNanos = System.nanoTime() + length.toNanos();
  }

  int remainingMillis() {
    return (int) Math.max(0, (endNanos - System.nanoTime()) / 1_000_000);
  }
}
