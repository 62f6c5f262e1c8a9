package dev.piecewise.store.coordinator;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Part.Claim;
import java.util.List;
import java.util.Optional;

/** What one round asks of the shards, wherever their slots are by then. */
sealed interface Question {
  /** Does all of this or none. The reply is one vote, as if one shard held every key. */
  record Commit(Optional<Claim> claim, List<Op> ops) implements Question {}

  /** What the vote on a claim would be. */
  record LookUp(Claim claim) implements Question {}

  /** The same, after the claim's deadline has expired if the id's shard agrees that it is past. */
  record Expire(Claim claim) implements Question {}

  record Page(long cursor, int limit) implements Question {}

  /** How many keys the owner of this slot has. */
  record Count(int slot) implements Question {}
}
