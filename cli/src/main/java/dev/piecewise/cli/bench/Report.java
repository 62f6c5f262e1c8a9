package dev.piecewise.cli.bench;

import java.io.PrintWriter;

/** The result of a run of {@code bench}, of whichever kind. */
interface Report {
  boolean auditPassed();

  /** All that was measured. It says nothing of the audit, so it can be shown before that. */
  void printFigures(PrintWriter out);

  /** The main figures in a few lines, and the audit's verdict. */
  void printSummary(PrintWriter out);

  /** Nothing, for a report that has one of its own. */
  default void printTimeline(PrintWriter out) {}
}
