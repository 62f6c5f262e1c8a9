package dev.piecewise.store.backup.feed;

/** The change logs have the numbers that the feed has come to, but for other transactions. */
public final class ForeignCursor extends RuntimeException {
  private static final long serialVersionUID = 1;

  ForeignCursor() {
    super("the cursor is from another history of this cluster");
  }
}
