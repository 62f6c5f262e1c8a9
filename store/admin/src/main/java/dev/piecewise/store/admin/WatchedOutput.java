package dev.piecewise.store.admin;

import java.io.PrintWriter;

/** A verb's standard output, which knows whether any text has been printed, or lost. */
final class WatchedOutput extends PrintWriter {
  private volatile boolean used;

  WatchedOutput(PrintWriter out) {
    super(out, true);
  }

  @Override
  public void write(String text, int offset, int length) {
    used = true;
    super.write(text, offset, length);
  }

  /** Flushes, and ends the verb if anything that it has printed was not written. */
  static void requireWritten(PrintWriter out) {
    // A writer on System.out never hears of that stream's errors, and some verbs print to it.
    if (out.checkError() || System.out.checkError()) {
      throw new Exit(
          Exit.FAILED, "cannot write to standard output, so what was printed is incomplete.");
    }
  }

  boolean isUsed() {
    return used;
  }
}
