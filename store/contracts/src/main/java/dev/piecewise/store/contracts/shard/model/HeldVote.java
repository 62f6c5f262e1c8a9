package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;

/** A vote that has to stay true, and whether committing it writes. */
record HeldVote(Subtransaction part, VoteEvaluator judge, Vote vote, boolean writes) {
  boolean touches(SlotRange slotRange) {
    return part.slots().anyMatch(slotRange::contains);
  }

  boolean touches(Bytes key) {
    for (Op op : part.ops()) {
      if (op.key().equals(key)) {
        return true;
      }
    }
    return false;
  }

  boolean mayWrite(Bytes key) {
    for (Op op : part.ops()) {
      if (writes && op.key().equals(key) && OpEvaluator.mayWrite(op)) {
        return true;
      }
    }
    return false;
  }

  boolean claimsSameIdAs(Subtransaction other) {
    return part.claim().isPresent()
        && other.claim().isPresent()
        && part.claim().get().id().equals(other.claim().get().id());
  }
}
