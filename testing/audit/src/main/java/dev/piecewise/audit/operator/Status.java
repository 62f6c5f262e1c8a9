package dev.piecewise.audit.operator;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** As much of {@code status --json} as the audit steers by. */
public record Status(
    List<Node> nodes,
    List<Shard> shards,
    Integer directoryLeader,
    List<Integer> directoryReplicas,
    long inDoubt) {
  public record Node(
      int id, String client, String peer, String data, String state, boolean drained) {
    public InetSocketAddress clientAddress() {
      return address(client);
    }

    public InetSocketAddress peerAddress() {
      return address(peer);
    }
  }

  /** Each of its {@code slots} is a first and a last slot. It may have no leader. */
  public record Shard(
      int id, List<List<Integer>> slots, List<Integer> replicas, Integer leader, String state) {
    public boolean isHealthy() {
      return state.equals("healthy");
    }

    public boolean owns(int slot) {
      return slots.stream().anyMatch(range -> range.get(0) <= slot && slot <= range.get(1));
    }
  }

  /** Whether every disk is repaired, every replica counts, and nothing is being moved. */
  public boolean isWhole() {
    return ailments().isEmpty();
  }

  public boolean serves() {
    return shards.stream().noneMatch(shard -> shard.state().equals("unavailable"));
  }

  public String ailments() {
    return Stream.concat(
            nodes.stream()
                .filter(node -> !node.state().equals("up"))
                .map(node -> "node " + node.id() + " is " + node.state()),
            shards.stream()
                .filter(shard -> !shard.isHealthy())
                .map(shard -> "shard " + shard.id() + " is " + shard.state()))
        .limit(8)
        .collect(Collectors.joining(", "));
  }

  public List<Integer> ids() {
    return nodes.stream().map(Node::id).toList();
  }

  /** The nodes that hold replicas now. */
  public List<Integer> holders() {
    return shards.stream()
        .flatMap(s -> s.replicas().stream())
        .filter(ids()::contains)
        .distinct()
        .sorted()
        .toList();
  }

  public Node node(int id) {
    return nodes.stream().filter(node -> node.id() == id).findFirst().orElseThrow();
  }

  public List<Shard> shardsOn(int node) {
    return shards.stream().filter(shard -> shard.replicas().contains(node)).toList();
  }

  public boolean isUp(int node) {
    return node(node).state().equals("up");
  }

  public boolean isDown(int node) {
    return node(node).state().equals("down");
  }

  /** The same, as if the cluster had only these nodes. */
  public Status among(List<Integer> ids) {
    return new Status(
        nodes.stream().filter(node -> ids.contains(node.id())).toList(),
        shards,
        directoryLeader,
        directoryReplicas,
        inDoubt);
  }

  public Shard ownerOf(int slot) {
    return shards.stream()
        .filter(shard -> shard.owns(slot))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("by the status, nobody owns slot " + slot));
  }

  public static InetSocketAddress address(String text) {
    int colon = text.lastIndexOf(':');
    return new InetSocketAddress(
        text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }
}
