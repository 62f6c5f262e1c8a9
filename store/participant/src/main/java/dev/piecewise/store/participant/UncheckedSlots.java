package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;

/**
 * The slots of the shards that were silent when this one's log went on from disks alone. Either
 * side may lack a write on which the other depends, so they share no transaction until their logs
 * have been compared. See docs/log-dependencies.md.
 */
final class UncheckedSlots {
  private List<SlotRange> slots = List.of();

  /** That of the present leadership, while there are any slots. */
  private LogDependency origin;

  /** The latest, or null. It may overtake the news of the leadership. */
  private RecoveryPointCheck.Compared compared;

  void begin(LeadershipStart start) {
    slots = start.unchecked();
    origin = slots.isEmpty() ? null : start.position().origin();
    if (compared != null) {
      hear(compared);
    }
  }

  void hear(RecoveryPointCheck.Compared news) {
    compared = news;
    if (news.origin().equals(origin)) {
      slots = slots.stream().filter(news.unchecked()::contains).toList();
    }
  }

  List<SlotRange> all() {
    return slots;
  }

  /**
   * Whether a request to vote on an attempt with these parts must be dropped, as if it were lost.
   */
  boolean includeAny(List<Integer> parts) {
    return !slots.isEmpty()
        && slots.stream().anyMatch(range -> parts.stream().anyMatch(range::contains));
  }
}
