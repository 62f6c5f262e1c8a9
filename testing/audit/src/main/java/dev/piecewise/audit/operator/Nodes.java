package dev.piecewise.audit.operator;

import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The nodes that belong to the cluster now. The audit changes this set when it adds or removes a
 * node, and its clients and faults follow it. Any number of threads may use it.
 */
public final class Nodes {
  private final Map<Integer, InetSocketAddress> clients = new ConcurrentSkipListMap<>();
  private final Map<Integer, InetSocketAddress> peers = new ConcurrentSkipListMap<>();
  private final Set<Integer> holders = new ConcurrentSkipListSet<>();

  public Nodes(Status first) {
    first.nodes().forEach(node -> add(node, first.holders().contains(node.id())));
  }

  public void add(Status.Node node, boolean holdsShards) {
    peers.put(node.id(), node.peerAddress());
    clients.put(node.id(), node.clientAddress());
    if (holdsShards) {
      holders.add(node.id());
    }
  }

  public void remove(int node) {
    holders.remove(node);
    clients.remove(node);
    peers.remove(node);
  }

  public List<Integer> ids() {
    return List.copyOf(clients.keySet());
  }

  /** The nodes that may be given replicas, whether or not they have any now. */
  public List<Integer> holders() {
    return List.copyOf(holders);
  }

  /** The address at which each node serves clients. The map shows later changes. */
  public Map<Integer, InetSocketAddress> clients() {
    return Collections.unmodifiableMap(clients);
  }

  /** The address at which each node listens for its peers. The map shows later changes. */
  public Map<Integer, InetSocketAddress> peers() {
    return Collections.unmodifiableMap(peers);
  }
}
