package dev.piecewise.store.replication;

/** Names an entry, and so every entry before it. Ordered by how up to date a log ending here is. */
public record LogId(long index, long term) implements Comparable<LogId> {
  /** The next entry, if it is of the same term. */
  LogId next() {
    return new LogId(index + 1, term);
  }

  @Override
  public int compareTo(LogId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return index + "/" + term;
  }
}
