package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Require;
import java.util.List;

/**
 * Some entries of a stream: at most {@code count}, from {@code from} up to but not including {@code
 * to}.
 *
 * @param numbersBelow leaves out the entries that were made after the stream had been given so many
 * @param newestFirst also says from which end they are counted
 */
public record EntryRange(
    EntryId from, EntryId to, long numbersBelow, int count, boolean newestFirst) {
  public EntryRange {
    Require.that(count > 0, "a range has room for an entry");
  }

  public static EntryRange of(EntryId from, EntryId to, int count, boolean newestFirst) {
    return new EntryRange(from, to, Long.MAX_VALUE, count, newestFirst);
  }

  public boolean contains(EntryId id) {
    return !id.isBelow(from) && id.isBelow(to) && id.number() < numbersBelow;
  }

  public EntryRange withNumbersBelow(long bound) {
    return new EntryRange(from, to, bound, count, newestFirst);
  }

  /** What is left after a page that has some entries, and fewer than {@code count}. */
  public EntryRange after(List<StreamEntry> page) {
    EntryId last = page.getLast().id();
    return new EntryRange(
        newestFirst ? from : last.successor(),
        newestFirst ? last : to,
        numbersBelow,
        count - page.size(),
        newestFirst);
  }
}
