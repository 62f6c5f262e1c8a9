package dev.piecewise.store.replication;

/** Names an entry, and so every entry before it. Ordered by how up to date a log ending here is. */
public record Point(long index, long term) implements Comparable<Point> {
  /** The next entry, if it is of the same term. */
  Point next() {
    return new Point(index + 1, term);
  }

  @Override
  public int compareTo(Point other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return index + "/" + term;
  }
}
