package dev.piecewise.store.contracts.ops;

/**
 * Names an entry of a stream, or a place between entries. Within a stream neither part ever falls.
 *
 * @param millis when the entry was made, by the clock of its shard's leader
 * @param number how many entries the stream had been given before it
 */
public record EntryId(long millis, long number) implements Comparable<EntryId> {
  public static final EntryId LEAST = new EntryId(0, 0);
  public static final EntryId GREATEST = new EntryId(Long.MAX_VALUE, Long.MAX_VALUE);

  /** The least id above this one. No entry has the greatest, so that stands for its own. */
  public EntryId successor() {
    if (number < Long.MAX_VALUE) {
      return new EntryId(millis, number + 1);
    }
    return millis < Long.MAX_VALUE ? new EntryId(millis + 1, 0) : this;
  }

  public boolean isBelow(EntryId other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(EntryId other) {
    return millis != other.millis
        ? Long.compare(millis, other.millis)
        : Long.compare(number, other.number);
  }

  /** As Redis spells it. */
  @Override
  public String toString() {
    return millis + "-" + number;
  }
}
