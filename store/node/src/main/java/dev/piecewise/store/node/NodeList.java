package dev.piecewise.store.node;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.identity.generation.PeerAddresses;
import java.util.List;
import java.util.Optional;

/**
 * The client addresses that {@code NODES} lists. A copy of a cluster starts with a topology that
 * has its original's, and those are never listed. One thread tells it of topologies, and any may
 * read it.
 */
final class NodeList {
  private final ClusterConfig config;
  private final ConfigSource configSource;
  private final int self;

  /** The first topology, if the operator has since given most nodes other addresses. */
  private Topology outdated;

  private volatile List<String> addresses = List.of();

  NodeList(ClusterConfig config, ConfigSource configSource, int self) {
    this.config = config;
    this.configSource = configSource;
    this.self = self;
  }

  /** Empty while the node has no topology, or may be part of a copy. */
  List<String> addresses() {
    return addresses;
  }

  void learn(Topology topology) {
    var peers = PeerAddresses.of(config.peerAddresses(), topology);
    if (outdated == null && !topology.equals(Topology.NONE)) {
      outdated =
          configSource == ConfigSource.OPERATOR && peers.differInMost() ? topology : Topology.NONE;
    }
    addresses =
        peers.differInMost() && peers.differIn(self)
            ? List.of()
            : topology.members().stream()
                .filter(member -> member.role() != ClusterMember.Role.REMOVED)
                .flatMap(member -> addressOf(member).stream())
                .toList();
  }

  /** An entry that is as it was at the founding cannot be newer than any description. */
  private Optional<String> addressOf(ClusterMember member) {
    boolean isOutdated =
        member.epoch() == ShardMap.FOUNDING
            || outdated
                .member(member.id())
                .filter(it -> it.addresses().equals(member.addresses()))
                .isPresent();
    return isOutdated
        ? Optional.of(member.id())
            .filter(id -> id < config.nodes().size())
            .map(id -> config.node(id).client().toString())
        : Optional.of(member.addresses().client());
  }
}
