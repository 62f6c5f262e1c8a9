package dev.piecewise.store.backup.feed;

/** A shard's change log does not go on from where the feed has come to. */
public final class CursorExpired extends RuntimeException {
  private static final long serialVersionUID = 1;

  CursorExpired(int shard) {
    super("shard " + shard + " no longer has all that follows the cursor");
  }
}
