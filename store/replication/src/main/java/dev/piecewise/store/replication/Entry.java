package dev.piecewise.store.replication;

import dev.piecewise.store.contracts.log.Log;

/** What the log holds at one index. */
public sealed interface Entry {
  /** The size of an entry that does not state one, and the overhead of one that does. */
  int SMALL_BYTES = 64;

  default int sizeBytes() {
    return this instanceof Command(Log.Sized sized) ? SMALL_BYTES + sized.sizeBytes() : SMALL_BYTES;
  }

  /** A client's command. Its term and position follow from the last {@link Mark} before it. */
  record Command(Object value) implements Entry {}

  /**
   * All that Raft knows at one index. It serves as the entry that opens each term, as a change of
   * members, as the entry that clears a suspect, and as the summary of a forgotten prefix.
   *
   * @param position how many commands there are up to this index
   */
  record Mark(long index, long term, long position, Membership members) implements Entry {
    Point point() {
      return new Point(index, term);
    }
  }
}
