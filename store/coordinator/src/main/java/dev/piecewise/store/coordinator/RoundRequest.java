package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Subtransaction.IdClaim;
import java.util.List;
import java.util.Optional;

/** What one round asks of the shards, wherever their slots are by then. */
sealed interface RoundRequest {
  /**
   * Does all of this or none. The reply is one vote, as if one shard held every key.
   *
   * @param fundedOp the index of a debit that should be refused if it lacks money, or {@link
   *     #NO_OP}
   */
  record Commit(Optional<IdClaim> claim, List<Op> ops, int fundedOp) implements RoundRequest {
    static final int NO_OP = -1;

    Commit(Optional<IdClaim> claim, List<Op> ops) {
      this(claim, ops, NO_OP);
    }
  }

  /** The next pass of a read, which knows how to cut it. */
  record Pass(SnapshotRead read) implements RoundRequest {}

  /** Waits until a debit is likely to be paid, or is declined. */
  record Funds(Op debit, Bytes id) implements RoundRequest {}

  /** What the vote on a claim would be. */
  record LookUp(IdClaim claim) implements RoundRequest {
    /** What is on record for an id. */
    static LookUp of(Bytes id) {
      return new LookUp(
          new IdClaim(
              id,
              new RecordedOutcome(
                  Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, RecordedOutcome.COMMITTED)));
    }
  }

  /** The same, after the claim's deadline has expired if the id's shard agrees that it is past. */
  record Expire(IdClaim claim) implements RoundRequest {}

  record Page(long cursor, int limit, Optional<Bytes> prefix) implements RoundRequest {
    Page(long cursor, int limit) {
      this(cursor, limit, Optional.empty());
    }
  }

  /** How many keys the owner of this slot has. */
  record Count(int slot) implements RoundRequest {}
}
