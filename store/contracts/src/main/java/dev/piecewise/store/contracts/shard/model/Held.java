package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;

/** A vote that has to stay true, and whether committing it writes. */
record Held(Part part, Judge judge, Vote vote, boolean writes) {
  boolean touches(Span span) {
    return part.slots().anyMatch(span::contains);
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
      if (writes && op.key().equals(key) && Meaning.mayWrite(op)) {
        return true;
      }
    }
    return false;
  }

  boolean claimsSameIdAs(Part other) {
    return part.claim().isPresent()
        && other.claim().isPresent()
        && part.claim().get().id().equals(other.claim().get().id());
  }
}
