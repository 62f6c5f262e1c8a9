package dev.piecewise.checker.agent;

/** How often the threads of one check have passed each probe. Counts may be lost in a race. */
public final class ProbeHits {
  private final int[] counts;

  public ProbeHits(int probes) {
    counts = new int[probes];
  }

  public int at(int probe) {
    return counts[probe];
  }

  void count(int probe) {
    // Classes keep the probes of an earlier command in the same JVM.
    if (probe < counts.length && counts[probe] < Integer.MAX_VALUE) {
      counts[probe]++;
    }
  }
}
