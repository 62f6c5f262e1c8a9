package dev.piecewise.store.server.node;

import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What every node of a cluster is told. The name, the number of shards and which nodes hold them
 * are fixed at the founding. Addresses and tuning may change between starts.
 *
 * @param nodes a node's id is its place in this list
 */
public record ClusterConfig(String name, int shards, List<Member> nodes, Tuning tuning) {
  /** One node. With {@code coordinatorOnly} it serves clients but holds no shards. */
  public record Member(Address client, Address peer, boolean coordinatorOnly) {
    public Member {
      require(client != null && peer != null, "each node needs a client and a peer address");
    }
  }

  public ClusterConfig {
    require(name != null && !name.isBlank(), "a cluster needs a name");
    require(shards >= 1 && shards <= Slots.COUNT, "a cluster has 1 to " + Slots.COUNT + " shards");
    require(nodes != null && !holders(nodes).isEmpty(), "a cluster needs a node that holds shards");
    require(
        nodes.stream().map(Member::peer).distinct().count() == nodes.size(),
        "each node needs a peer address of its own");
    nodes = List.copyOf(nodes);
    tuning = Objects.requireNonNullElse(tuning, Tuning.DEFAULT);
  }

  public Member node(int id) {
    require(
        id >= 0 && id < nodes.size(),
        "there is no node " + id + ": this cluster's are 0 to " + (nodes.size() - 1));
    return nodes.get(id);
  }

  /** The nodes that hold shards. */
  public List<Integer> holders() {
    return holders(nodes);
  }

  private static List<Integer> holders(List<Member> nodes) {
    return IntStream.range(0, nodes.size())
        .filter(id -> !nodes.get(id).coordinatorOnly())
        .boxed()
        .toList();
  }

  public ShardMap shardMap() {
    return Layout.spread(shards, holders());
  }

  /**
   * Covers all that is fixed at the founding. Folders and peers with another identity are refused,
   * so a mistyped number of shards cannot send keys to the wrong ones.
   */
  public String identity() {
    return "%s/%d-shards/%08x".formatted(name, shards, holders().hashCode());
  }

  static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new IllegalArgumentException(complaint);
    }
  }
}
