package dev.piecewise.runtime;

import dev.piecewise.runtime.net.Network;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The reminders of one lane that wait for a node to be suspected. */
final class Suspicions {
  private final int ownNode;
  private final Network network;
  private final IntObjectMap<Set<Reminder>> byNode = new IntObjectHashMap<>();

  Suspicions(int ownNode, Network network) {
    this.ownNode = ownNode;
    this.network = network;
  }

  void add(int node, Reminder reminder) {
    if (node == ownNode) {
      return;
    }
    Set<Reminder> waiting = byNode.computeIfAbsent(node, _ -> new LinkedHashSet<>());
    if (waiting.isEmpty()) {
      network.watch(node);
    }
    waiting.add(reminder);
    reminder.watchedNode = node;
  }

  void remove(Reminder reminder) {
    int node = reminder.watchedNode;
    Set<Reminder> waiting = byNode.get(node);
    waiting.remove(reminder);
    reminder.watchedNode = Reminder.NOWHERE;
    if (waiting.isEmpty()) {
      network.unwatch(node);
    }
  }

  /** Removes and returns those that wait for a node. */
  List<Reminder> take(int node) {
    List<Reminder> due = List.copyOf(byNode.getOrDefault(node, Set.of()));
    due.forEach(this::remove);
    return due;
  }
}
