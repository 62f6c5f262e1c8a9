package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Shard;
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
final class Hints {
  /** Each client, with the hints that it is owed. */
  private final SortedMap<Ref<Shard.Reply>, List<Shard.Hint>> clients =
      new TreeMap<>(Ballot.ByName.INSTANCE);

  /** The same for fellow shards. */
  private final SortedMap<Ref<Fellow.Message>, List<Fellow.Message>> fellows =
      new TreeMap<>(Ballot.ByName.INSTANCE);

  /** When the transactions were born that have asked for votes across shards. */
  private final NavigableSet<Long> births = new TreeSet<>();

  void saw(Shard.Prepare prepare) {
    if (prepare.slots().size() > 1) {
      births.add(prepare.age().bornMillis());
    }
  }

  /** Whether anyone has dated a prepare. To others a generation means nothing. */
  private boolean tellsGenerations;

  void tellGenerations() {
    tellsGenerations = true;
  }

  void meet(Ref<?> asker) {
    if (asker.face().equals(Fellow.SHARD)) {
      fellows.putIfAbsent(asker.as(Fellow.SHARD), new ArrayList<>());
    } else {
      clients.putIfAbsent(asker.as(Shard.CLIENT), new ArrayList<>());
    }
  }

  void owe(Ref<Shard.Reply> client, Shard.Hint hint) {
    meet(client);
    addOnce(clients.get(client), hint);
  }

  void reroute(Ref<?> asker, ShardMap.Range route) {
    if (asker.face().equals(Fellow.SHARD)) {
      addOnce(fellows.get(asker.as(Fellow.SHARD)), new Fellow.Rerouted(route));
    } else {
      owe(asker.as(Shard.CLIENT), new Shard.Rerouted(route));
    }
  }

  void offer(Actions actions, Lineage lineage, Collection<Long> watermarks) {
    for (Ref<Shard.Reply> client : actions.among(Ref.class, clients.keySet())) {
      offerOwed(actions, lineage, client, clients.get(client));
      actions.mishap(
          "mislead " + client, it -> it.send(client, it.choose(any(lineage, watermarks))));
      if (!births.isEmpty() && births.last() - births.first() > Age.TOLERANCE_MILLIS) {
        actions.mishap(
            "tell " + client + " of a birth",
            it ->
                it.send(client, new Shard.LatestBirth(it.choose(List.copyOf(births.reversed())))));
      }
    }
    for (Ref<Fellow.Message> fellow : actions.among(Ref.class, fellows.keySet())) {
      offerOwed(actions, lineage, fellow, fellows.get(fellow));
      var news = new ArrayList<Fellow.Message>();
      lineage.routes().forEach(route -> news.add(new Fellow.Rerouted(route)));
      lineage.relocations().forEach(owner -> news.add(new Fellow.Relocated(owner)));
      if (!news.isEmpty()) {
        actions.mishap("send news to " + fellow, it -> lineage.send(fellow, it.choose(news), it));
      }
    }
  }

  private static <M> void offerOwed(
      Actions actions, Lineage lineage, Ref<M> asker, List<? extends M> owed) {
    if (!owed.isEmpty()) {
      actions.will("advise " + asker, it -> lineage.send(asker, owed.removeFirst(), it));
    }
  }

  private List<Shard.Hint> any(Lineage lineage, Collection<Long> watermarks) {
    var hints = new ArrayList<Shard.Hint>();
    for (Member member : lineage.owners()) {
      List<Integer> nodes = lineage.atlas.nodesOf(member.shard);
      for (int node : nodes) {
        hints.add(new Shard.Leader(member.shard, node, Shard.NO_LEADER));
        nodes.forEach(leader -> hints.add(new Shard.Leader(member.shard, node, leader)));
      }
      hints.add(new Shard.Overloaded(member.shard));
      for (long past = 0; tellsGenerations && past <= member.judge.generation(); past++) {
        hints.add(new Shard.Aged(member.shard, past));
      }
    }
    lineage.routes().forEach(route -> hints.add(new Shard.Rerouted(route)));
    lineage.relocations().forEach(owner -> hints.add(new Shard.Relocated(owner)));
    watermarks.forEach(below -> hints.add(new Shard.Sealed(below)));
    return hints;
  }

  private static <M> void addOnce(List<M> owed, M message) {
    if (!owed.contains(message)) {
      owed.add(message);
    }
  }
}
