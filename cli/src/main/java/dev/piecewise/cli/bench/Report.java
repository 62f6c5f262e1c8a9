package dev.piecewise.cli.bench;

import java.io.PrintWriter;

/** The result of a run of {@code bench}, of whichever kind. */
interface Report {
  boolean auditPassed();

  void print(PrintWriter out);

  /** Nothing, for a report that has one of its own. */
  default void printTimeline(PrintWriter out) {}
}
