package dev.piecewise.store.contracts.log.model;

import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.stream.LongStream;

/** The positions from one to another, both included, without a list of them. */
final class PositionRange extends AbstractCollection<Long> {
  private final long first;
  private final long last;

  PositionRange(long first, long last) {
    this.first = first;
    this.last = last;
  }

  @Override
  public boolean contains(Object position) {
    return position instanceof Long at && at >= first && at <= last;
  }

  @Override
  public Iterator<Long> iterator() {
    return LongStream.rangeClosed(first, last).iterator();
  }

  @Override
  public int size() {
    return Math.clamp(last - first + 1, 0, Integer.MAX_VALUE);
  }
}
