package dev.piecewise.store.admin;

import java.io.PrintWriter;

/** A verb's standard output, which knows whether any text has been printed. */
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

  boolean isUsed() {
    return used;
  }
}
