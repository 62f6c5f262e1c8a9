package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.List;
import java.util.Optional;

/** What an {@link Op} that held gives back. */
public sealed interface OpResult {
  OpResult DONE = new Done();

  /** From an operation that has nothing to tell. */
  record Done() implements OpResult {}

  /** A key's value, or empty if it is absent. */
  record Value(Optional<Bytes> value) implements OpResult {}

  record Count(long number) implements OpResult {}

  /**
   * A stream has the entries numbered from {@code first} up to but not including {@code next}.
   *
   * @param created as in its {@link StreamHead}, or 0 if there is no stream
   * @param page the first of those that were asked for, in that order. They are durable
   * @param hasMore whether others may follow. If so, the page is not empty
   */
  record Entries(long created, long first, long next, List<StreamEntry> page, boolean hasMore)
      implements OpResult {
    public Entries {
      page = List.copyOf(page);
    }

    public static Entries noneOf(long created, long first, long next) {
      return new Entries(created, first, next, List.of(), false);
    }

    public int approximateBytes() {
      return 1 + page.stream().mapToInt(StreamEntry::approximateBytes).sum();
    }
  }
}
