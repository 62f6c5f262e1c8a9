package dev.piecewise.runtime;

import dev.piecewise.runtime.net.Network;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The reminders of one loop that wait for a node to be suspected. */
final class SuspicionWaiters {
  private final int ownNode;
  private final Network network;
  private final IntObjectMap<Set<TimerEvent>> byNode = new IntObjectHashMap<>();

  SuspicionWaiters(int ownNode, Network network) {
    this.ownNode = ownNode;
    this.network = network;
  }

  void add(int node, TimerEvent timerEvent) {
    if (node == ownNode) {
      return;
    }
    Set<TimerEvent> waiting = byNode.computeIfAbsent(node, _ -> new LinkedHashSet<>());
    if (waiting.isEmpty()) {
      network.watch(node);
    }
    waiting.add(timerEvent);
    timerEvent.watchedNode = node;
  }

  void remove(TimerEvent timerEvent) {
    int node = timerEvent.watchedNode;
    Set<TimerEvent> waiting = byNode.get(node);
    waiting.remove(timerEvent);
    timerEvent.watchedNode = TimerEvent.NOWHERE;
    if (waiting.isEmpty()) {
      network.unwatch(node);
    }
  }

  /** Removes and returns those that wait for a node. */
  List<TimerEvent> take(int node) {
    List<TimerEvent> due = List.copyOf(byNode.getOrDefault(node, Set.of()));
    due.forEach(this::remove);
    return due;
  }
}
