package dev.piecewise.simulator;

import dev.piecewise.machine.Require;
import java.time.Duration;

/** A node's two clocks. Both drift, and go on during a pause. Only the wall clock can be set. */
public final class NodeClock {
  private final Simulation simulation;
  private double rate = 1;
  private long offsetMillis;

  NodeClock(Simulation simulation) {
    this.simulation = simulation;
  }

  /** 1.01 gains a hundredth. A timer cannot change its pace, so this must precede the run. */
  public void drift(double newRate) {
    Require.that(simulation.nowMicros() == 0 && newRate > 0, "a clock's rate is set at the start");
    rate = newRate;
  }

  /** Sets the wall clock so far ahead, or back if it is negative. */
  public void jump(Duration ahead) {
    offsetMillis += ahead.toMillis();
  }

  public long elapsedMillis() {
    return (long) (rate * (double) simulation.nowMicros()) / 1000;
  }

  public long wallMillis() {
    return Simulation.EPOCH_MILLIS + elapsedMillis() + offsetMillis;
  }

  /** When, in true time, this clock will have counted so much more. */
  long after(long nanos) {
    return simulation.nowMicros() + (long) Math.ceil((double) nanos / 1000 / rate);
  }
}
