package dev.piecewise.store.identity.generation;

import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.identity.generation.Credentials.Standing;
import java.util.Map;
import java.util.Optional;

/**
 * Who a node takes its peers to be.
 *
 * @param described the peer addresses in its description, by id, without the removed nodes
 */
record Membership(int self, Map<Integer, String> described, Topology topology) {
  Membership with(Topology later) {
    return new Membership(self, described, later);
  }

  int ownAddress() {
    return described.getOrDefault(self, "").hashCode();
  }

  /** Whether the description or the topology has a node at this address. */
  boolean knows(int node, int address) {
    return isAt(Optional.ofNullable(described.get(node)), address)
        || isAt(addressOf(node), address);
  }

  /** Whether the topology has this node where it is. Only the directory can put it there. */
  boolean isAtHome() {
    return isAt(addressOf(self), ownAddress());
  }

  PeerAddresses addresses() {
    return PeerAddresses.of(described, topology);
  }

  Credentials credentialsFor(int peer, GenerationState state) {
    return new Credentials(
        state,
        ownAddress(),
        standingOf(peer),
        addressOf(peer).map(String::hashCode).orElse(0),
        isAtHome() ? Map.of() : addresses().described());
  }

  /** Whether a peer is of a copy of this cluster, which runs at other addresses. */
  boolean isOfACopy(int peer, Credentials theirs) {
    return !knows(peer, theirs.address()) && addresses().isCopiedBy(theirs.described());
  }

  private Standing standingOf(int node) {
    if (topology.equals(Topology.NONE)) {
      return Standing.NO_TOPOLOGY;
    } else if (topology.member(node).isEmpty()) {
      return Standing.NOT_LISTED;
    }
    return topology.isRemoved(node) ? Standing.REMOVED : Standing.MEMBER;
  }

  private Optional<String> addressOf(int node) {
    return topology.member(node).map(member -> member.addresses().peer());
  }

  private static boolean isAt(Optional<String> known, int address) {
    return known.filter(text -> text.hashCode() == address).isPresent();
  }
}
