package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.store.contracts.shard.AttemptId;

/** Names one part of an attempt. After a split, an attempt may have several in one lineage. */
public record SubtransactionId(AttemptId attempt, int slot)
    implements Comparable<SubtransactionId> {
  @Override
  public int compareTo(SubtransactionId other) {
    int byAttempt = attempt.compareTo(other.attempt);
    return byAttempt != 0 ? byAttempt : Integer.compare(slot, other.slot);
  }

  @Override
  public String toString() {
    return attempt + " at slot " + slot;
  }
}
