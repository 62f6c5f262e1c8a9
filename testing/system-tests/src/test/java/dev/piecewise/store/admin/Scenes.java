package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Await;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.recovery.RecoveryState;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Steps that the tests of restarts and old disks share. */
final class Scenes {
  /** Longer than it takes a restarted shard that trusts its disks to serve. */
  private static final Duration WATCH = Duration.ofSeconds(8);

  private static final List<Integer> FIRST_THREE = List.of(0, 1, 2);

  private Scenes() {}

  static void set(TestCluster cluster, int node, String key, String value) throws IOException {
    try (var client = cluster.connect(node)) {
      assertThat(insist(client, "SET", key, value)).isEqualTo(new Reply.Status("OK"));
    }
  }

  static void assertHolds(TestCluster cluster, int node, String key, String value)
      throws IOException {
    try (var client = cluster.connect(node)) {
      assertThat(insist(client, "GET", key)).as(cluster::describe).isEqualTo(new Reply.Bulk(value));
    }
  }

  /** Neither a read of the key nor a write that depends on its old value. Closes the client. */
  static void assertNeverAnswers(Client client, String key) throws IOException {
    try (client) {
      for (var end = Instant.now().plus(WATCH); Instant.now().isBefore(end); ) {
        assertThat(client.call("GET", key)).matches(Reply::asksAgain);
        assertThat(client.call("TXN", "t", "IFEQ", key, "old", "SET", "j", "1"))
            .matches(Reply::asksAgain);
      }
    }
  }

  static List<Integer> nodesThat(Predicate<Status.Node> condition, Status status) {
    return status.nodes().stream().filter(condition).map(Status.Node::id).toList();
  }

  /** A status shows a node that is 2 s late as down, and then blames that. */
  static boolean allAnswer(Status status) {
    return nodesThat(node -> node.state() == Status.Life.DOWN, status).isEmpty();
  }

  /** A node answers before it has its lease, and until then the only cure is to wait for that. */
  static boolean noneAwaitsALease(Status status) {
    return Stream.concat(
            status.shards().stream().map(Status.Shard::diagnosis),
            Stream.of(status.directoryDiagnosis()))
        .noneMatch(it -> it != null && it.causes().containsKey(ReplicaCondition.NO_LEASE));
  }

  static boolean isSpreadOverThreeZones(Status status) {
    return Stream.concat(
                status.shards().stream().map(Status.Shard::replicas),
                Stream.of(status.directoryReplicas()))
            .allMatch(ids -> ids.size() == 3 && zonesOf(ids, status) == 3)
        && status.nodes().stream().allMatch(node -> node.zone() != null);
  }

  private static long zonesOf(List<Integer> ids, Status status) {
    return status.nodes().stream()
        .filter(it -> ids.contains(it.id()))
        .map(Status.Node::zone)
        .distinct()
        .count();
  }

  /** The other nodes have read the description already. */
  static void restartOnASlowDisk(TestCluster cluster, Path dir, int node) throws IOException {
    Path file = new ClusterFolder(dir).configFile();
    ClusterConfig sound = Folders.readConfig(file);
    var slow = CommandLine.populateCommand(new TuningOptions(), "--sync-delay=300000");
    cluster.kill(node);
    Folders.writeConfig(file, sound.withTuning(slow.applyTo(sound.tuning())));
    cluster.start(node);
    Folders.writeConfig(file, sound);
  }

  interface Writes {
    void make() throws IOException, InterruptedException;
  }

  /**
   * Returns once nodes 0 to 2 have forgotten all that their shards' logs hold now. No count of
   * writes shows that, since tables are saved up to six seconds apart.
   */
  static void writeUntilLogsAreCut(TestCluster cluster, Writes writes) throws Exception {
    Map<Integer, Long> ends = endsOfLogs(cluster);
    Await.until(
        "the logs are cut after " + ends,
        () -> {
          writes.make();
          return shardLogs(cluster, FIRST_THREE);
        },
        logs -> logs.stream().allMatch(log -> log.forgotten() > ends.get(log.group())));
  }

  /** Returns once this node has all that nodes 0 to 2 hold now. A healthy follower may not. */
  static void awaitWritesOn(TestCluster cluster, int node) throws Exception {
    Map<Integer, Long> ends = endsOfLogs(cluster);
    Await.until(
        "node %d has reached %s".formatted(node, ends),
        () -> shardLogs(cluster, List.of(node)),
        logs -> logs.stream().allMatch(log -> log.stored() >= ends.get(log.group())));
  }

  private static Map<Integer, Long> endsOfLogs(TestCluster cluster) throws IOException {
    return shardLogs(cluster, FIRST_THREE).stream()
        .collect(toMap(ReplicaLog::group, ReplicaLog::stored, Math::max));
  }

  static List<ReplicaLog> shardLogs(TestCluster cluster, List<Integer> nodes) throws IOException {
    var logs = new ArrayList<ReplicaLog>();
    for (int node : nodes) {
      try (var operator = cluster.connectAsOperator(node)) {
        var state = (Reply.Bulk) operator.call("PIECEWISE", "RECOVER", "WAITING");
        logs.addAll(Json.read(state.text(), RecoveryState.class).replicas());
      }
    }
    logs.removeIf(log -> log.group() == ReplicaGroup.DIRECTORY);
    return logs;
  }

  static List<Path> filesIn(Path folder) {
    try (var files = Files.list(folder)) {
      return files.sorted().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
