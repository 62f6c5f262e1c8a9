package dev.piecewise.cli.cluster;

import dev.piecewise.audit.wire.Client;
import dev.piecewise.audit.wire.Cluster;
import dev.piecewise.audit.wire.Reply;
import dev.piecewise.cli.Exit;
import dev.piecewise.cli.cluster.Status.Health;
import dev.piecewise.cli.cluster.Status.Life;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.Json;
import dev.piecewise.store.server.node.NodeReport;
import dev.piecewise.store.server.node.NodeReport.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What each node said of itself just now, by id, and what follows for the cluster. */
public record Survey(ClusterConfig config, Map<Integer, NodeReport> reports) {
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /** Learns from one node who the others are. */
  static ClusterConfig configAt(Address node) {
    return ask(node, "CONFIG", ClusterConfig.class, SILENCE)
        .orElseThrow(() -> new Exit(Exit.FAILED, "no Piecewise node answers at " + node + "."));
  }

  public static Survey of(ClusterConfig config) {
    return of(config, SILENCE);
  }

  /** Asks all nodes at once. A stranger at a node's address counts as silence. */
  public static Survey of(ClusterConfig config, Duration patience) {
    Map<Integer, NodeReport> reports = new ConcurrentSkipListMap<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ClusterConfig.Member member : config.nodes()) {
        threads.execute(
            () ->
                ask(member.client(), "NODE", NodeReport.class, patience)
                    .filter(report -> report.identity().equals(config.identity()))
                    .ifPresent(report -> reports.put(report.id(), report)));
      }
    }
    return new Survey(config, reports);
  }

  private static <T> Optional<T> ask(
      Address node, String question, Class<T> answer, Duration patience) {
    try (var client = new Client(node.resolve(), patience)) {
      return client.call("PIECEWISE", question) instanceof Reply.Bulk(String json)
          ? Optional.of(Json.read(json, answer))
          : Optional.empty();
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** As much as a client may know. */
  public Cluster forClients() {
    ShardMap map = config.shardMap();
    return new Cluster(
        config.nodes().stream().map(member -> member.client().resolve()).toList(),
        slot -> map.ownerOf(slot).shard());
  }

  List<Integer> silentAmong(List<Integer> ids) {
    return ids.stream().filter(id -> !reports.containsKey(id)).toList();
  }

  public Status status() {
    return status(_ -> Optional.empty(), _ -> null);
  }

  /** The status, with what is known by other means of nodes that did not answer. */
  Status status(IntFunction<Optional<Long>> pidOf, IntFunction<Path> dataOf) {
    ShardMap map = config.shardMap();
    Map<Integer, Map<Integer, Replica>> byShard = new TreeMap<>();
    long inDoubt = 0;
    for (NodeReport report : reports.values()) {
      for (Replica replica : report.replicas()) {
        byShard.computeIfAbsent(replica.shard(), _ -> new TreeMap<>()).put(report.id(), replica);
        inDoubt += replica.inDoubt();
      }
    }
    return new Status(
        IntStream.range(0, config.nodes().size()).mapToObj(id -> node(id, pidOf, dataOf)).toList(),
        map.owners().stream()
            .map(owner -> shard(map, owner, byShard.getOrDefault(owner.shard(), Map.of())))
            .toList(),
        null,
        inDoubt);
  }

  private Status.Node node(int id, IntFunction<Optional<Long>> pidOf, IntFunction<Path> dataOf) {
    Address client = config.node(id).client();
    Address peer = config.node(id).peer();
    NodeReport report = reports.get(id);
    if (report == null) {
      String data = Optional.ofNullable(dataOf.apply(id)).map(Path::toString).orElse(null);
      return new Status.Node(id, client, peer, pidOf.apply(id).orElse(null), data, Life.DOWN, 0);
    }
    Life life = report.hasRecovered() ? Life.UP : Life.RECOVERING;
    return new Status.Node(
        id, client, peer, report.pid(), report.data(), life, report.coordinated());
  }

  private static Status.Shard shard(
      ShardMap map, ShardMap.Owner owner, Map<Integer, Replica> byNode) {
    // A deposed leader may not know it yet, but its successor has a higher term.
    Optional<Integer> leader =
        byNode.keySet().stream()
            .filter(node -> byNode.get(node).serving())
            .max(Comparator.comparing(node -> byNode.get(node).term()));
    long term = leader.map(node -> byNode.get(node).term()).orElse(-1L);
    long counting =
        byNode.values().stream().filter(each -> each.caughtUp() && each.term() == term).count();
    int members = owner.nodes().size();
    Health health =
        counting == members
            ? Health.HEALTHY
            : 2 * counting > members ? Health.DEGRADED : Health.UNAVAILABLE;
    return new Status.Shard(
        owner.shard(),
        map.rangesOf(owner.shard()).stream().map(r -> List.of(r.first(), r.last())).toList(),
        owner.nodes().stream().sorted().toList(),
        leader.orElse(null),
        health);
  }
}
