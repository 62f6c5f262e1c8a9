package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Fellow.Stance;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a modelled lineage knows of one part of an attempt. */
final class Ballot {
  final Attempt attempt;
  final int slot;

  /** Null until it arrives. */
  Shard.Prepare prepare;

  /** The slots of all the parts, or null until an appeal names them. */
  List<Integer> appealed;

  /** Whether someone has asked for a refusal. */
  boolean challenged;

  /** Null until it is cast. Refusals are all alike here: the reason is chosen when it is told. */
  Vote vote;

  /** The stances of the other parts, by slot, while the vote is held. */
  final SortedMap<Integer, Stance> fellows = new TreeMap<>();

  /** Everyone who asked for the vote, and whether they are owed an answer. */
  final SortedMap<Ref<?>, Boolean> askers = new TreeMap<>(ByName.INSTANCE);

  Ballot(PartName name, List<Past> pasts) {
    attempt = name.attempt();
    slot = name.slot();
    for (Past past : pasts) {
      vote = vote == null ? past.voteOn(name) : vote;
    }
  }

  PartName name() {
    return new PartName(attempt, slot);
  }

  /** Whether a request is the first, or like it. One from the {@link Past} has lost its client. */
  boolean agreesWith(Shard.Prepare next) {
    return prepare == null
        || prepare.equals(next)
        || prepare.equals(new Shard.Prepare(attempt, next.age(), next.slots(), next.part(), null));
  }

  /** Takes another part's stance, and tells whether that decides the attempt. */
  boolean hear(int other, Stance stance) {
    if (other == slot) {
      return false;
    }
    fellows.put(other, stance);
    return stance == Stance.NO || fellows.size() == prepare.slots().size() - 1;
  }

  /** Tells the vote, which is a refusal if there was none. */
  void tell(Ref<?> asker, Lineage lineage, ModelContext context) {
    vote = vote == null ? Vote.Refused.CONFLICT : vote;
    askers.put(asker, false);
    if (asker.face().equals(Fellow.SHARD)) {
      var resolved = new Fellow.Resolved(attempt, slot, Stance.of(vote));
      lineage.send(asker.as(Fellow.SHARD), resolved, context);
    } else {
      boolean busy = vote instanceof Vote.Refused && context.chooseBoolean();
      context.send(
          asker.as(Shard.CLIENT), new Shard.Voted(attempt, slot, busy ? Vote.Refused.BUSY : vote));
    }
  }

  /** A shard need not log the values that it has read for an attempt across shards. */
  boolean mayBeAbridged() {
    return vote != null && vote.showsValues() && prepare != null && prepare.slots().size() > 1;
  }

  void tellForgotten(Ref<?> asker, Lineage lineage, ModelContext context) {
    askers.put(asker, false);
    if (asker.face().equals(Fellow.SHARD)) {
      lineage.send(asker.as(Fellow.SHARD), new Fellow.Forgotten(attempt, slot), context);
    } else {
      context.send(asker.as(Shard.CLIENT), new Shard.Forgotten(attempt, slot));
    }
  }

  /** A shard may ask even after a decision, since a leader that dies takes its decisions along. */
  void offerResolution(Actions actions, boolean held, boolean appeals, Lineage lineage) {
    if (vote == null || vote instanceof Vote.No || prepare == null) {
      return;
    }
    for (int other : actions.among(Integer.class, prepare.slots())) {
      if (other != slot) {
        String name = "resolve " + name() + " by slot " + other;
        boolean needed = held && !fellows.containsKey(other);
        Steps.willIf(needed, actions, name, context -> resolve(other, lineage, context));
        actions.mishap(name + " anyhow", context -> resolveAnyhow(other, false, lineage, context));
        if (appeals) {
          actions.mishap(name + " on appeal", it -> resolveAnyhow(other, true, lineage, it));
        }
      }
    }
  }

  private void resolve(int other, Lineage lineage, ModelContext context) {
    Ref<Fellow.Message> asker = lineage.atlas.owner(slot, context);
    var resolve = new Fellow.Resolve(attempt, other, false, asker);
    lineage.send(lineage.atlas.owner(other, context), resolve, context);
  }

  /** Any shard that has inherited the part may ask, by any map. */
  private void resolveAnyhow(int other, boolean appeals, Lineage lineage, ModelContext context) {
    int shard = lineage.anyOwner(context).shard;
    Ref<Fellow.Message> asker = lineage.atlas.replica(shard, context);
    var resolve = new Fellow.Resolve(attempt, other, context.chooseBoolean(), asker);
    Fellow.Message question = appeals ? new Fellow.Appeal(resolve, prepare.slots()) : resolve;
    lineage.send(lineage.atlas.anyOwner(other, context), question, context);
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
