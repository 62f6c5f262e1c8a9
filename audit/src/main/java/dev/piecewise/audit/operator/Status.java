package dev.piecewise.audit.operator;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** As much of {@code status --json} as the audit steers by. */
public record Status(List<Node> nodes, List<Shard> shards, Integer directoryLeader, long inDoubt) {
  public record Node(int id, String client, String peer, String data, String state) {}

  /** Each of its {@code slots} is a first and a last slot. It may have no leader. */
  public record Shard(
      int id, List<List<Integer>> slots, List<Integer> replicas, Integer leader, String state) {}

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
                .filter(shard -> !shard.state().equals("healthy"))
                .map(shard -> "shard " + shard.id() + " is " + shard.state()))
        .limit(8)
        .collect(Collectors.joining(", "));
  }

  public List<Integer> ids() {
    return nodes.stream().map(Node::id).toList();
  }

  /** The nodes that hold replicas now. */
  public List<Integer> holders() {
    return shards.stream().flatMap(s -> s.replicas().stream()).distinct().sorted().toList();
  }

  public List<InetSocketAddress> clientAddresses() {
    return nodes.stream().map(node -> address(node.client())).toList();
  }

  public List<InetSocketAddress> peerAddresses() {
    return nodes.stream().map(node -> address(node.peer())).toList();
  }

  public Shard ownerOf(int slot) {
    return shards.stream()
        .filter(shard -> shard.slots().stream().anyMatch(r -> r.get(0) <= slot && slot <= r.get(1)))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("by the status, nobody owns slot " + slot));
  }

  private static InetSocketAddress address(String text) {
    int colon = text.lastIndexOf(':');
    return new InetSocketAddress(
        text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }
}
