package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.systems.Weather;

/** How much of each budget a run has used. What has no limit is not counted. */
record Spent(int crashes, int damagedDisks, int duplicates, int timers, int mishaps) {
  static final Spent NOTHING = new Spent(0, 0, 0, 0, 0);

  Spent after(Step step, Weather weather) {
    boolean timer = step.cause() == Cause.TIMER || step.cause() == Cause.SUSPICION;
    return new Spent(
        crashes + one(step.crash().isPresent()),
        damagedDisks
            + one(step.crash().filter(crashed -> crashed.crash().damagesDisk()).isPresent()),
        duplicates + one(step.cause() == Cause.DUPLICATE),
        timers + one(timer && weather.timers() != Weather.UNLIMITED),
        mishaps + one(step.cause() == Cause.MISHAP && weather.mishaps() != Weather.UNLIMITED));
  }

  boolean isWithin(Weather weather) {
    return crashes <= weather.crashes()
        && damagedDisks <= weather.damagedDisks()
        && duplicates <= weather.duplicates()
        && timers <= weather.timers()
        && mishaps <= weather.mishaps();
  }

  private static int one(boolean counts) {
    return counts ? 1 : 0;
  }
}
