package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A modelled shard's advice. Anyone who has ever asked it anything may be told anything. */
final class Hints {
  private final ShardMap.Owner owner;
  private final long epoch;

  /** Each client, with the hints that it is owed. */
  private final SortedMap<Ref<Shard.Reply>, List<Shard.Hint>> clients =
      new TreeMap<>(Ballot.ByName.INSTANCE);

  Hints(ShardMap.Owner owner, long epoch) {
    this.owner = owner;
    this.epoch = epoch;
  }

  void meet(Ref<Shard.Reply> client) {
    clients.putIfAbsent(client, new ArrayList<>());
  }

  void owe(Ref<Shard.Reply> client, Shard.Hint hint) {
    meet(client);
    if (!clients.get(client).contains(hint)) {
      clients.get(client).add(hint);
    }
  }

  void offer(Actions actions, Collection<Long> watermarks) {
    for (Ref<Shard.Reply> client : actions.among(Ref.class, clients.keySet())) {
      List<Shard.Hint> owed = clients.get(client);
      if (!owed.isEmpty()) {
        actions.will("advise " + client, context -> context.send(client, owed.removeFirst()));
      }
      actions.mishap("mislead " + client, it -> it.send(client, any(watermarks, it)));
    }
  }

  private Shard.Hint any(Collection<Long> watermarks, Context context) {
    var hints = new ArrayList<Shard.Hint>();
    for (int node : owner.nodes()) {
      hints.add(new Shard.Leader(owner.shard(), node, Shard.NO_LEADER));
      owner.nodes().forEach(leader -> hints.add(new Shard.Leader(owner.shard(), node, leader)));
    }
    hints.add(new Shard.Overloaded(owner.shard()));
    hints.add(new Shard.NotOwner(owner.shard(), epoch));
    watermarks.forEach(below -> hints.add(new Shard.Sealed(below)));
    return context.choose(hints);
  }
}
