package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Fellow.Stance;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a modelled shard knows of its part in one attempt. */
final class Ballot {
  final Attempt attempt;
  final int slot;

  /** Null until it arrives. */
  Shard.Prepare prepare;

  /** Whether someone has asked for a refusal. */
  boolean challenged;

  /** Null until it is cast. Refusals are all alike here: the reason is chosen when it is told. */
  Vote vote;

  /** The stances of the other parts, by slot, while the vote is held. */
  final SortedMap<Integer, Stance> fellows = new TreeMap<>();

  /** Everyone who asked for the vote, and whether they are owed an answer. */
  final SortedMap<Ref<?>, Boolean> askers = new TreeMap<>(ByName.INSTANCE);

  Ballot(Attempt attempt, int slot) {
    this.attempt = attempt;
    this.slot = slot;
  }

  /** Tells the vote, which is a refusal if there was none. */
  void tell(Ref<?> asker, Context context) {
    vote = vote == null ? Vote.Refused.CONFLICT : vote;
    askers.put(asker, false);
    if (asker.face().equals(Fellow.SHARD)) {
      context.send(asker.as(Fellow.SHARD), new Fellow.Resolved(attempt, slot, Stance.of(vote)));
    } else {
      boolean busy = vote instanceof Vote.Refused && context.chooseBoolean();
      context.send(
          asker.as(Shard.CLIENT), new Shard.Voted(attempt, slot, busy ? Vote.Refused.BUSY : vote));
    }
  }

  /** A shard may ask even after a decision, since a leader that dies takes its decisions along. */
  void offerResolution(Actions actions, boolean held, ShardMap map, ShardMap.Owner self) {
    if (vote == null || vote instanceof Vote.No) {
      return;
    }
    for (int other : prepare.slots()) {
      if (other != slot) {
        String name = "resolve " + attempt + " at slot " + other;
        boolean needed = held && !fellows.containsKey(other);
        Steps.willIf(needed, actions, name, context -> resolve(other, false, map, self, context));
        actions.mishap(name + " at once", context -> resolve(other, true, map, self, context));
      }
    }
  }

  private void resolve(
      int other, boolean insists, ShardMap map, ShardMap.Owner self, Context context) {
    ShardMap.Owner fellow = map.ownerOf(other);
    Ref<Fellow.Message> asker = Fellow.at(context.choose(self.nodes()), self.shard());
    Ref<Fellow.Message> replica = Fellow.at(context.choose(fellow.nodes()), fellow.shard());
    context.send(replica, new Fellow.Resolve(attempt, other, insists, asker));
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
