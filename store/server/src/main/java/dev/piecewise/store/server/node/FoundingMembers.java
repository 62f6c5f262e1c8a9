package dev.piecewise.store.server.node;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes that a start asks about its founding. They are those of its description, corrected by
 * what it learns of joins and removals.
 */
final class FoundingMembers {
  private final int self;
  private final Map<Integer, Address> peers = new TreeMap<>();

  FoundingMembers(ClusterConfig config, int self) {
    this.self = self;
    config.ids().forEach(id -> peers.put(id, config.node(id).peer()));
  }

  /** Always with this node, even if it has been removed. */
  List<Integer> ids() {
    return List.copyOf(peers.keySet());
  }

  Address addressOf(int node) {
    return peers.get(node);
  }

  /** An operator's description has the present addresses, and a joiner's may not. */
  void follow(Topology topology, ConfigSource described) {
    for (ClusterMember member : topology.members()) {
      if (topology.isRemoved(member.id())) {
        drop(member.id());
      } else if (described == ConfigSource.JOIN || !peers.containsKey(member.id())) {
        peers.put(member.id(), Address.parse(member.addresses().peer()));
      }
    }
  }

  void dropThoseRemovedIn(ClusterConfig current) {
    for (int node = 0; node < current.nodes().size(); node++) {
      if (current.node(node).removed()) {
        drop(node);
      }
    }
  }

  private void drop(int node) {
    if (node != self) {
      peers.remove(node);
    }
  }
}
