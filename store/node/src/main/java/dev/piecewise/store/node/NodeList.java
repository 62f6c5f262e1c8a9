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
  private record Lists(List<String> beforeServing, List<String> whileServing) {}

  private final ClusterConfig config;
  private final ConfigSource configSource;
  private final int self;

  /** The first topology, if the operator has since given most nodes other addresses. */
  private Topology outdated;

  private boolean hasMoved;

  private volatile Lists lists = new Lists(List.of(), List.of());

  NodeList(ClusterConfig config, ConfigSource configSource, int self) {
    this.config = config;
    this.configSource = configSource;
    this.self = self;
  }

  /**
   * Empty while the node has no topology, or may be part of a copy.
   *
   * @param isServing if it is, and at its old address, then it was its description that was stale
   */
  List<String> addresses(boolean isServing) {
    return isServing ? lists.whileServing() : lists.beforeServing();
  }

  void learn(Topology topology) {
    var peers = PeerAddresses.of(config.peerAddresses(), topology);
    if (outdated == null && !topology.equals(Topology.NONE)) {
      outdated =
          configSource == ConfigSource.OPERATOR && peers.differInMost() ? topology : Topology.NONE;
      hasMoved = peers.differIn(self);
    }
    lists =
        peers.differInMost() && peers.differIn(self)
            ? new Lists(List.of(), List.of())
            : new Lists(addressesIn(topology, true), addressesIn(topology, hasMoved));
  }

  private List<String> addressesIn(Topology topology, boolean mayBeCopy) {
    return topology.members().stream()
        .filter(member -> member.role() != ClusterMember.Role.REMOVED)
        .flatMap(member -> addressOf(member, mayBeCopy ? outdated : Topology.NONE).stream())
        .toList();
  }

  /** An entry that is as it was at the founding cannot be newer than any description. */
  private Optional<String> addressOf(ClusterMember member, Topology doubted) {
    boolean isOutdated =
        member.epoch() == ShardMap.FOUNDING
            || doubted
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
