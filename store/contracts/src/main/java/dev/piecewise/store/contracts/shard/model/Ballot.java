package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Fellow.Stance;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a modelled shard knows of its part in one attempt. */
final class Ballot {
  final int slot;

  /** Null until it arrives. */
  Shard.Prepare prepare;

  /** Whether someone has asked for a refusal. */
  boolean challenged;

  /** Whether a vote that is no refusal could be cast now. */
  boolean castable;

  /** Null until it is cast. Refusals are all alike here: the reason is chosen when it is told. */
  Vote vote;

  /** The vote while it waits for a decision, and null before and after. */
  Contents.Held held;

  /** The stances of the other parts, by slot, while the vote is held. */
  final SortedMap<Integer, Stance> fellows = new TreeMap<>();

  /** Everyone who asked for the vote, and whether they are owed an answer. */
  final SortedMap<Ref<?>, Boolean> askers = new TreeMap<>(ByName.INSTANCE);

  Ballot(int slot) {
    this.slot = slot;
  }

  /** Puts references in some fixed order. */
  enum ByName implements Comparator<Ref<?>> {
    INSTANCE;

    @Override
    public int compare(Ref<?> one, Ref<?> other) {
      if (one.node() != other.node()) {
        return Integer.compare(one.node(), other.node());
      }
      int byName = one.name().compareTo(other.name());
      return byName != 0 ? byName : one.face().name().compareTo(other.face().name());
    }
  }
}
