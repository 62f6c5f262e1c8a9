package dev.piecewise.audit.faults;

import java.io.IOException;

/** A fault or a change that is yet to be carried out. */
interface Step {
  /** Returns what it did. */
  String run() throws IOException, InterruptedException;
}
