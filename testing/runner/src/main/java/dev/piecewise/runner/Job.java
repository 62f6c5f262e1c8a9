package dev.piecewise.runner;

import java.util.List;

/** What one process runs: a script, or some tests of one module, one after another. */
record Job(List<Case> cases, Needs needs, Cost cost) {
  /** A batch test's time by the clock depends on what ran beside it, so its CPU time counts too. */
  double seconds() {
    return needs.batch()
        ? Math.clamp(cost.seconds(), cost.cpuSeconds() / needs.cores(), cost.cpuSeconds())
        : cost.seconds();
  }

  String name() {
    return cases.getFirst().name()
        + (cases.size() > 1 ? " and " + (cases.size() - 1) + " more" : "");
  }
}
