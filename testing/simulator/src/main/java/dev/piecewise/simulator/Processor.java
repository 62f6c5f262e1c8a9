package dev.piecewise.simulator;

import java.time.Duration;
import java.util.SplittableRandom;

/** A node's core, which its network and its machines share. Work is done in the order it comes. */
public final class Processor {
  private static final double MEAN_STALL_MICROS = 3_000;
  private static final double NOTICED_STALL_MICROS = 10_000;
  private static final long LOAD_WINDOW_MICROS = 50_000;

  private final Hardware.Cores cores;
  private final SplittableRandom random;
  private final double usualSpeed;
  private double slowness = 1;
  private double stolen;
  private double meanStallMicros = MEAN_STALL_MICROS;
  private double stallWaitMicros;
  private double freeAtMicros;
  private double nextStallMicros;
  private double busyMicros;
  private double load;
  private long loadSinceMicros;
  private double busySinceMicros;

  Processor(Hardware.Cores cores, SplittableRandom random) {
    this.cores = cores;
    this.random = random;
    usualSpeed = Math.exp(cores.spread * random.nextGaussian());
    stolen = cores.stolen;
    nextStallMicros = cores.stolen > 0 ? 0 : Double.POSITIVE_INFINITY;
  }

  /** Makes all work take so many times as long. 1 restores it. */
  public void slowDown(double factor) {
    slowness = factor;
  }

  /** From now on its host takes it away for a share of the time, in stalls of that mean length. */
  public void starve(double share, Duration meanStall, long nowMicros) {
    stolen = share;
    meanStallMicros = (double) Simulation.microsOf(meanStall);
    nextStallMicros = (double) nowMicros;
  }

  /**
   * The mean wait for the end of a long stall, of an input that came at any moment since the last
   * call, which was a second ago.
   */
  public int takeStallMillis() {
    int millis = (int) (stallWaitMicros / 1e3);
    stallWaitMicros = 0;
    return millis;
  }

  /** How long it has worked in all. */
  public double busyMicros() {
    return busyMicros;
  }

  /** The share of the recent time in which it has worked. */
  double load(long nowMicros) {
    long span = nowMicros - loadSinceMicros;
    if (span >= LOAD_WINDOW_MICROS) {
      load = 0.7 * load + 0.3 * Math.min(1, (busyMicros - busySinceMicros) / (double) span);
      loadSinceMicros = nowMicros;
      busySinceMicros = busyMicros;
    }
    return load;
  }

  /** Returns when the work is done. */
  long charge(long nowMicros, double costMicros) {
    boolean wasIdle = freeAtMicros + 1 < (double) nowMicros;
    double micros = (costMicros + (wasIdle ? cores.wakeUp : 0)) * slowness / usualSpeed;
    double start = Math.max(freeAtMicros, (double) nowMicros);
    while (nextStallMicros <= start + micros) {
      double stall = meanStallMicros * random.nextExponential();
      double end = nextStallMicros + stall;
      stallWaitMicros += stall > NOTICED_STALL_MICROS ? stall * stall / 2e6 : 0;
      start += Math.max(0, end - Math.max(start, nextStallMicros));
      double share = stolen + cores.stolenWhenFull * Math.pow(load(nowMicros), 2);
      nextStallMicros = end + meanStallMicros * (1 - share) / share * random.nextExponential();
    }
    busyMicros += micros;
    freeAtMicros = start + micros;
    return (long) Math.ceil(freeAtMicros);
  }

  void dropWork(long nowMicros) {
    freeAtMicros = Math.min(freeAtMicros, (double) nowMicros);
  }
}
