package dev.piecewise.store.coordinator;

/**
 * Rendezvous hashing: each chooser has its own order of the nodes, which does not change when other
 * nodes come or go.
 */
final class Rendezvous {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Rendezvous() {}

  static long rank(int chooser, int node) {
    long product = (((long) chooser << Integer.SIZE) + node + 1) * GOLDEN_RATIO;
    return (product ^ (product >>> Integer.SIZE)) * GOLDEN_RATIO;
  }
}
