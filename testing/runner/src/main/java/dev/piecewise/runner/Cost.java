package dev.piecewise.runner;

/** What some tests take: time by the clock, CPU time, and resident memory at its peak. */
record Cost(double seconds, double cpuSeconds, long mebibytes) {
  static final Cost NOTHING = new Cost(0, 0, 0);

  /** Of the two, one after the other. */
  Cost then(Cost next) {
    return new Cost(
        seconds + next.seconds, cpuSeconds + next.cpuSeconds, Math.max(mebibytes, next.mebibytes));
  }

  Cost sharedBy(long cases) {
    return new Cost(seconds / cases, cpuSeconds / cases, mebibytes);
  }
}
