package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A modelled lineage's advice. Anyone who has ever asked it anything may be told anything, except a
 * route that was never true.
 */
final class ModelHints {
  /** Each client, with the hints that it is owed. */
  private final SortedMap<Ref<Shard.Reply>, List<Shard.Hint>> clients =
      new TreeMap<>(ModelVote.ByName.INSTANCE);

  /** The same for peer shards. */
  private final SortedMap<Ref<PeerShard.Message>, List<PeerShard.Message>> peers =
      new TreeMap<>(ModelVote.ByName.INSTANCE);

  /** When the transactions were born that have asked for votes across shards. */
  private final NavigableSet<Long> births = new TreeSet<>();

  void saw(Shard.Prepare prepare) {
    if (prepare.slots().size() > 1) {
      births.add(prepare.age().bornMillis());
    }
  }

  void meet(Ref<?> asker) {
    if (asker.face().equals(PeerShard.SHARD)) {
      peers.putIfAbsent(asker.as(PeerShard.SHARD), new ArrayList<>());
    } else {
      clients.putIfAbsent(asker.as(Shard.CLIENT), new ArrayList<>());
    }
  }

  void owe(Ref<Shard.Reply> client, Shard.Hint hint) {
    meet(client);
    addOnce(clients.get(client), hint);
  }

  void reroute(Ref<?> asker, ShardMap.Range route) {
    if (asker.face().equals(PeerShard.SHARD)) {
      addOnce(peers.get(asker.as(PeerShard.SHARD)), new PeerShard.Rerouted(route));
    } else {
      owe(asker.as(Shard.CLIENT), new Shard.Rerouted(route));
    }
  }

  void offer(Actions actions, SplitLineage splitLineage, Collection<Long> watermarks) {
    for (Ref<Shard.Reply> client : actions.among(Ref.class, clients.keySet())) {
      offerOwed(actions, splitLineage, client, clients.get(client));
      actions.mishap(
          "mislead " + client, it -> it.send(client, it.choose(any(splitLineage, watermarks))));
      if (!births.isEmpty() && births.last() - births.first() > TransactionAge.TOLERANCE_MILLIS) {
        actions.mishap(
            "tell " + client + " of a birth",
            it -> it.send(client, new Shard.ClockHint(it.choose(List.copyOf(births.reversed())))));
      }
    }
    for (Ref<PeerShard.Message> peer : actions.among(Ref.class, peers.keySet())) {
      offerOwed(actions, splitLineage, peer, peers.get(peer));
      var news = new ArrayList<PeerShard.Message>();
      splitLineage.routes().forEach(route -> news.add(new PeerShard.Rerouted(route)));
      splitLineage.relocations().forEach(owner -> news.add(new PeerShard.Relocated(owner)));
      if (!news.isEmpty()) {
        actions.mishap("send news to " + peer, it -> splitLineage.send(peer, it.choose(news), it));
      }
    }
  }

  private static <M> void offerOwed(
      Actions actions, SplitLineage splitLineage, Ref<M> asker, List<? extends M> owed) {
    if (!owed.isEmpty()) {
      actions.will("advise " + asker, it -> splitLineage.send(asker, owed.removeFirst(), it));
    }
  }

  private List<Shard.Hint> any(SplitLineage splitLineage, Collection<Long> watermarks) {
    var hints = new ArrayList<Shard.Hint>();
    for (ModelShard modelShard : splitLineage.owners()) {
      List<Integer> nodes = splitLineage.modelRoutes.nodesOf(modelShard.shard);
      for (int node : nodes) {
        hints.add(new Shard.Leader(modelShard.shard, node, Shard.NO_LEADER));
        nodes.forEach(leader -> hints.add(new Shard.Leader(modelShard.shard, node, leader)));
      }
      hints.add(new Shard.Overloaded(modelShard.shard));
    }
    splitLineage.routes().forEach(route -> hints.add(new Shard.Rerouted(route)));
    splitLineage.relocations().forEach(owner -> hints.add(new Shard.Relocated(owner)));
    watermarks.forEach(below -> hints.add(new Shard.Sealed(below)));
    return hints;
  }

  private static <M> void addOnce(List<M> owed, M message) {
    if (!owed.contains(message)) {
      owed.add(message);
    }
  }
}
