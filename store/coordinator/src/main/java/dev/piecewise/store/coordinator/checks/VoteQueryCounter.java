package dev.piecewise.store.coordinator.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.store.contracts.shard.PeerShard;

/**
 * Counts how often shards ask each other for votes, so that a search can bound it. They may ask at
 * any time, and that is where most of an exhaustive search's states come from.
 */
final class VoteQueryCounter implements Monitor {
  private int count;

  int count() {
    return count;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(_, PeerShard.QueryVote _, _)) {
      count++;
    }
  }
}
