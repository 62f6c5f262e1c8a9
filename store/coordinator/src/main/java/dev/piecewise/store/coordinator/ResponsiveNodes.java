package dev.piecewise.store.coordinator;

import java.util.HashSet;
import java.util.Set;

/**
 * The nodes that have voted in this tick or the last. A leader on such a node is neither dead nor
 * cut off, and would say so if it were deposed. Its silence is a queue, which probes would
 * lengthen.
 */
final class ResponsiveNodes {
  private Set<Integer> now = new HashSet<>();
  private Set<Integer> before = new HashSet<>();

  void heard(int node) {
    now.add(node);
  }

  boolean include(int node) {
    return now.contains(node) || before.contains(node);
  }

  void tick() {
    before = now;
    now = new HashSet<>();
  }
}
