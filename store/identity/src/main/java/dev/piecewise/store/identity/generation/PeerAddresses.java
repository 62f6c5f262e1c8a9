package dev.piecewise.store.identity.generation;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where a node takes the first nodes of its cluster to be, as hashes of their peer addresses by id.
 * A copy of a cluster has the name, secret and generation of its original, and only this tells them
 * apart until it has forked.
 *
 * @param described by the node's description
 * @param known by its topology
 */
public record PeerAddresses(Map<Integer, Integer> described, Map<Integer, Integer> known) {
  static final int MOST_NODES = 24;

  public PeerAddresses {
    described = new TreeMap<>(described);
    known = new TreeMap<>(known);
  }

  /** A sample of whole lists, which are by id and leave out the removed nodes. */
  public static PeerAddresses of(Map<Integer, String> described, Map<Integer, String> known) {
    return new PeerAddresses(sample(described), sample(known));
  }

  public static PeerAddresses of(Map<Integer, String> described, Topology topology) {
    return of(
        described,
        topology.members().stream()
            .filter(member -> member.role() != ClusterMember.Role.REMOVED)
            .collect(Collectors.toMap(ClusterMember::id, member -> member.addresses().peer())));
  }

  private static Map<Integer, Integer> sample(Map<Integer, String> addresses) {
    var hashes = new TreeMap<Integer, Integer>();
    addresses.keySet().stream()
        .sorted()
        .limit(MOST_NODES)
        .forEach(id -> hashes.put(id, addresses.get(id).hashCode()));
    return hashes;
  }

  /** Whether the description has most nodes at other addresses than the topology. */
  public boolean differInMost() {
    List<Integer> shared = described.keySet().stream().filter(known::containsKey).toList();
    return 2 * shared.stream().filter(this::differIn).count() > shared.size();
  }

  public boolean differIn(int node) {
    return !Objects.equals(described.get(node), known.get(node));
  }

  /**
   * Whether another description has most nodes at addresses that this node has never heard of. One
   * node alone may simply have moved.
   */
  public boolean isCopiedBy(Map<Integer, Integer> other) {
    List<Integer> shared =
        other.keySet().stream()
            .filter(id -> described.containsKey(id) || known.containsKey(id))
            .toList();
    long moved =
        shared.stream()
            .filter(id -> !other.get(id).equals(described.get(id)))
            .filter(id -> !other.get(id).equals(known.get(id)))
            .count();
    return moved > 1 && 2 * moved > shared.size();
  }
}
