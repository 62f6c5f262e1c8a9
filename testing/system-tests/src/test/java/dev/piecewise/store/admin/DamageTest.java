package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes whose files rot or refuse writes. Nobody helps them, and nothing is lost. */
class DamageTest {
  private static final int SHARDS = 4;

  /** In the first write of a log's segment, or among a table's rows or a manifest's records. */
  private static final int TELLING_BYTE = 4096 + 30;

  @TempDir Path dir;

  /** At the end no node has its first table, so all that the audit reads has been copied. */
  @Test
  void eachNodeInTurnFindsItsDamageAndIsRepairedUnderLoad() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, SHARDS, "--save-every", "40");
        var load = new Background(cluster)) {
      load.awaitCommits();
      load.awaitCommits();

      cluster.kill(0);
      flipAll(cluster.data(0), "");
      // With no header and no manifest, nothing of either store can be salvaged.
      wipeAll(cluster.data(0).resolve("log"), ".*\\.log");
      wipeAll(cluster.data(0).resolve("table"), "MANIFEST-.*");
      cluster.start(0);
      awaitRepair(cluster, 0, "log", "table");

      long pid = cluster.status().nodes().get(1).pid();
      flipBothHeaders(cluster.data(1).resolve("log"));
      awaitRepair(cluster, 1, "log");
      assertThat(logOf(1)).contains("replicas: all.");
      flipAll(cluster.data(1), ".sst");
      awaitRepair(cluster, 1, "table");
      assertThat(cluster.status().nodes().get(1).pid()).isEqualTo(pid);

      cluster.kill(2);
      flipAll(cluster.data(2), ".sst");
      cluster.start(2);
      cluster.awaitHealthy();
      assertThat(logOf(2)).as("healthy only once repaired").contains("table.damaged-1 aside");
      awaitRepair(cluster, 2, "table");

      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  @Test
  void aNodeThatCannotWriteStepsAsideAndComesBackByItself() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, SHARDS);
        var load = new Background(cluster)) {
      // Neither the next segment of the log nor a trial write can be made where a folder is.
      List<Path> obstacles =
          List.of(
              cluster.data(0).resolve("log/%016x.spare".formatted(2)),
              cluster.data(0).resolve("probe"));
      for (Path obstacle : obstacles) {
        Files.createDirectories(obstacle.resolve("occupant"));
      }
      try (var client = cluster.connect(1)) {
        for (int megabyte = 0; megabyte < 20; megabyte++) {
          insist(client, "SET", "large", "x".repeat(1 << 20));
        }
      }
      cluster.await("it waits", _ -> logOf(0).contains("until the disk is well"));
      assertThat(cluster.status().nodes().getFirst().state()).isEqualTo(Life.DOWN);
      load.awaitCommits();

      for (Path obstacle : obstacles) {
        // In one step, since the node deletes an empty one.
        Files.move(obstacle, dir.resolve(obstacle.getFileName()));
      }
      cluster.awaitHealthy();
      cluster.kill(1);
      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  /** Nodes 0 and 1 acknowledge what node 2 has not seen, and then both lose their logs. */
  @Test
  void twoDamagedLogsStopTheirShardsAndAreKeptForTheOperator() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      cluster.kill(2);
      try (var client = cluster.connect(0)) {
        cluster.await("two serve", status -> status.count(Health.DEGRADED) == 1);
        assertThat(insist(client, "SET", "precious", "yes")).isEqualTo(new Reply.Status("OK"));
        // Damage to the very last block would pass for a torn write.
        assertThat(insist(client, "SET", "later", "yes")).isEqualTo(new Reply.Status("OK"));
      }
      cluster.killAll();
      for (int node : List.of(0, 1)) {
        flipText(cluster.data(node).resolve("log"), "precious");
        cluster.start(node);
      }
      cluster.start(2);

      cluster.await("it is noticed", _ -> cluster.marks("too many logs lost", 2) > 3);
      try (var client = cluster.connect(2)) {
        assertThat(client.call("GET", "precious")).matches(Reply::asksAgain);
      }
      assertThat(cluster.status().count(Health.UNAVAILABLE)).isEqualTo(1);

      cluster.kill(0);
      Folders.erase(cluster.data(0).resolve("log"));
      Files.move(cluster.data(0).resolve("log.damaged-1"), cluster.data(0).resolve("log"));
      flipText(cluster.data(0).resolve("log"), "qrecious");
      cluster.start(0);
      // The node has started on another log since, so the mended one is an old disk.
      cluster.await("it is found old", _ -> cluster.marks("old disk found", 0) > 0);
      assertThat(cluster.status().count(Health.UNAVAILABLE)).isEqualTo(1);
      cluster.run("recover", "--accept-data-loss", "--timeout", "60s").succeeds();
      cluster.awaitHealthy();
      try (var client = cluster.connect(2)) {
        assertThat(insist(client, "GET", "precious")).isEqualTo(new Reply.Bulk("yes"));
      }
    }
  }

  /** No shard has more than one damaged replica, and every node has damage in both stores. */
  @Test
  void damageToDifferentShardsOnEveryNodeLosesNothing() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 3, "--save-every", "1")) {
      // These keys are in shards 0, 1 and 2. Their values are random, so that nothing packs them.
      List<String> keys = List.of("b", "c", "a");
      var random = new Random(1);
      List<String> values =
          keys.stream().map(_ -> new BigInteger(200, random).toString(36)).toList();
      for (int node = 0; node < 3; node++) {
        save(cluster, node, keys.get(node), values.get(node));
      }
      cluster.killAll();
      for (int node = 0; node < 3; node++) {
        flipText(cluster.data(node).resolve("table"), values.get(node));
        flipText(cluster.data(node).resolve("log"), values.get(node));
        cluster.start(node);
      }
      for (int node = 0; node < 3; node++) {
        awaitRepair(cluster, node, "table");
      }
      try (var client = cluster.connect(0)) {
        for (int shard = 0; shard < keys.size(); shard++) {
          assertThat(insist(client, "GET", keys.get(shard)))
              .isEqualTo(new Reply.Bulk(values.get(shard)));
        }
      }
    }
  }

  /** The first write of a founder's log is its copy of the topology. */
  @Test
  void damageToTheTopologyOnEveryNodeLosesNothing() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "SET", "precious", "yes")).isEqualTo(new Reply.Status("OK"));
      }
      cluster.run("split", 0).succeeds();
      cluster.killAll();
      for (int node = 0; node < 3; node++) {
        flip(cluster.data(node).resolve("log/%016x.log".formatted(0)));
        cluster.start(node);
      }
      for (int node = 0; node < 3; node++) {
        awaitRepair(cluster, node, "log");
        assertThat(logOf(node)).contains("replicas: placement desk/");
      }
      cluster.await("both halves serve", status -> status.count(Health.HEALTHY) == 2);
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "GET", "precious")).isEqualTo(new Reply.Bulk("yes"));
      }
    }
  }

  @Test
  void theWitnessReplacesTheTopologyIfNoNodeHasOne() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, "--no-balance")) {
      reshardAndKill(cluster);
      damageEveryTopology(cluster);
      cluster.awaitHealthy();
      PlacementTest.assertAllRead(cluster, 0);
    }
  }

  private static void reshardAndKill(TestCluster cluster) throws Exception {
    cluster.run("move", "directory", "--to", "3,2,1").succeeds();
    cluster.run("move", 0, "--to", "3,2,1").succeeds();
    cluster.run("split", 0).succeeds();
    PlacementTest.write(cluster, 0);
    cluster.killAll();
  }

  private void damageEveryTopology(TestCluster cluster) throws Exception {
    for (int node = 0; node < 4; node++) {
      flip(cluster.data(node).resolve("log/%016x.log".formatted(0)));
      cluster.start(node);
    }
    for (int node : List.of(0, 1, 2, 3)) {
      cluster.await(
          "it has started again",
          _ -> logOf(node).matches("(?s).*placement desk/.*serves clients.*"));
    }
  }

  /** Only the directory's log has the moves and the split. */
  @Test
  void recoverTakesTheTopologyFromTheDirectoryIfNoNodeHasOne() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, "--no-balance")) {
      reshardAndKill(cluster);
      Folders.erase(cluster.witnessData(0));
      damageEveryTopology(cluster);
      Verb.run("witness", "reset", "witness-0", "--old-are-off", "--dir", dir).succeeds();

      cluster.await(
          "status names the cure",
          it -> it.directoryDiagnosis().cure().contains("reads the topology"));
      assertThat(cluster.run("recover", "--accept-data-loss", "--timeout", "60s").succeeds().out())
          .contains("No node has a topology")
          .doesNotContain("may be lost", "EMPTY");

      PlacementTest.assertAllRead(cluster, 0);
    }
  }

  @Test
  void theFirstNodeOfAClusterThatHasGrownRepairsItself() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--balance-after", "1")) {
      cluster.run("add", 2);
      cluster.await("it has grown", status -> status.shards().getFirst().replicas().size() == 3);
      cluster.awaitHealthy();
      flipAll(cluster.data(0), ".log");
      awaitRepair(cluster, 0, "log");
    }
  }

  @Test
  void theOnlyCopyIsLeftAsItIs() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      try (var client = cluster.connect(0)) {
        insist(client, "SET", "kept", "yes");
      }
      flipAll(cluster.data(0), ".log");
      cluster.await("it warns", _ -> logOf(0).contains("no other node has a copy"));
      assertThat(cluster.status().nodes().getFirst().state()).isEqualTo(Life.RECOVERING);
      cluster.kill(0);
      cluster.run("start", 0).isRefused("restore it from a backup");

      flipAll(cluster.data(0), ".log");
      cluster.start(0);
      cluster.awaitHealthy();
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "GET", "kept")).isEqualTo(new Reply.Bulk("yes"));
      }
    }
  }

  /** Saves come in turn, so the first file is in use once a second value has reached a file. */
  private static void save(TestCluster cluster, int node, String key, String value)
      throws Exception {
    Path table = cluster.data(node).resolve("table");
    String later = new StringBuilder(value).reverse().toString();
    try (var client = cluster.connect(node)) {
      assertThat(insist(client, "SET", key, value)).isEqualTo(new Reply.Status("OK"));
      cluster.await("it is saved", _ -> !placesOf(table, value).isEmpty());
      assertThat(insist(client, "SET", "{" + key + "}", later)).isEqualTo(new Reply.Status("OK"));
      cluster.await("the next is saved", _ -> !placesOf(table, later).isEmpty());
    }
  }

  private void awaitRepair(TestCluster cluster, int node, String... stores) throws IOException {
    for (String store : stores) {
      String news = store + ".damaged-1 is kept";
      cluster.await(news, _ -> logOf(node).contains(news));
    }
    cluster.awaitHealthy();
    for (String store : stores) {
      assertThat(cluster.data(node).resolve(store + ".damaged-1")).isNotEmptyDirectory();
    }
  }

  private String logOf(int node) {
    try {
      return Files.readString(new ClusterFolder(dir).log(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flips a bit in each file with this ending. Doing it again undoes it. */
  private static void flipAll(Path data, String ending) throws IOException {
    for (Path folder : List.of(data, data.resolve("log"), data.resolve("table"))) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path path : files.filter(each -> each.toString().endsWith(ending)).toList()) {
          if (path.toFile().isFile() && path.toFile().length() > 0) {
            flip(path);
          }
        }
      }
    }
  }

  /** Such a log cannot be salvaged, so every replica on the node loses its own. */
  private static void flipBothHeaders(Path log) throws IOException {
    try (Stream<Path> files = Files.list(log)) {
      for (Path path : files.filter(each -> each.toString().endsWith(".log")).toList()) {
        flip(path, 9);
        flip(path, 2048 + 9);
      }
    }
  }

  private static void wipeAll(Path store, String names) throws IOException {
    try (Stream<Path> files = Files.list(store)) {
      for (Path path :
          files.filter(each -> each.getFileName().toString().matches(names)).toList()) {
        Files.writeString(path, "?".repeat(64 << 10));
      }
    }
  }

  /** Flips a bit of the text's first letter, once in each file that has it. */
  private static void flipText(Path store, String text) throws IOException {
    Map<Path, Integer> places = placesOf(store, text);
    assertThat(places).as("files with %s", text).isNotEmpty();
    for (var place : places.entrySet()) {
      flip(place.getKey(), place.getValue());
    }
  }

  private static Map<Path, Integer> placesOf(Path store, String text) {
    var places = new HashMap<Path, Integer>();
    try (Stream<Path> files = Files.list(store)) {
      for (Path path : files.toList()) {
        places.put(path, Files.readString(path, ISO_8859_1).indexOf(text));
      }
    } catch (NoSuchFileException _) {
      return placesOf(store, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    places.values().removeIf(place -> place < 0);
    return places;
  }

  private static void flip(Path path) throws IOException {
    long length = path.toFile().length();
    flip(path, length > TELLING_BYTE ? TELLING_BYTE : length / 3);
  }

  private static void flip(Path path, long position) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int flipped = file.read() ^ 1;
      file.seek(position);
      file.write(flipped);
    }
  }
}
