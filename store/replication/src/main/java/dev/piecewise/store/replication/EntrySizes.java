package dev.piecewise.store.replication;

/** Turns a limit in bytes into a number of entries, by the sizes of those seen lately. */
final class EntrySizes {
  /** How slowly the average follows the entries, so that one huge entry hardly moves it. */
  private static final int SMOOTHING = 4096;

  private double averageBytes = Entry.SMALL_BYTES;

  void weigh(Entry entry) {
    averageBytes += (entry.sizeBytes() - averageBytes) / SMOOTHING;
  }

  long entriesIn(long bytes) {
    return (long) (bytes / averageBytes);
  }
}
