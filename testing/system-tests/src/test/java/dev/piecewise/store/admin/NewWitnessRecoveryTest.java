package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code recover --witness}. */
@Timeout(300)
class NewWitnessRecoveryTest {
  private static final Reply BALANCE = new Reply.Bulk("balance");

  @TempDir Path dir;
  private ClusterConfig config;

  @Test
  void aCopyAtTheOriginalsAddressesLeavesItsWitnessAlone() throws Exception {
    try (var nodes = start(1);
        var spare = spareWitness()) {
      nodes.terminate(0);
      Path original = Files.move(nodes.data(0), dir.resolve("original"));
      DurabilityTest.copy(original, nodes.data(0));
      nodes.restartAll();
      nodes.run(0, "recover", "--accept-data-loss", "--witness", spare.list()).succeeds();
      assertThat(nodes.call(0, "GETSET", "k", "trial")).isEqualTo(BALANCE);
      nodes.terminate(0);

      Files.move(nodes.data(0), dir.resolve("copy"));
      Files.move(original, nodes.data(0));
      nodes.restartAll();

      assertThat(nodes.call(0, "GET", "k")).isEqualTo(BALANCE);
    }
  }

  /** B238. */
  @Test
  void nodesAreGivenUpUnderNewWitnessesOnlyOnTheWordThatTheyAreOff() throws Exception {
    try (var nodes = start(3);
        var spare = spareWitness()) {
      nodes.witnesses().kill(0);
      nodes.kill(1);
      nodes.kill(2);
      nodes.await(
          "they are missed",
          () ->
              nodes.status().nodes().stream()
                  .skip(1)
                  .allMatch(it -> it.state() == Status.Life.DOWN));
      Object[] flags = {"--accept-data-loss", "--lost", "1,2"};
      nodes.run(0, "recover", flags).isRefused("witnesses");
      nodes.run(0, "recover", flags, "--witness", spare.list()).isRefused("--lost-are-off");

      nodes.run(0, "recover", flags, "--witness", spare.list(), "--lost-are-off").succeeds();

      assertThat(nodes.call(0, "GET", "k")).isEqualTo(BALANCE);
    }
  }

  /** B681. Unlike a reset, a recovery is nobody's word that no disk has gone back. */
  @Test
  void newWitnessesDoNotVouchForDisksThatNoneHasJudged() throws Exception {
    try (var nodes = start(3);
        var spare = spareWitness()) {
      nodes.witnesses().kill(0);
      nodes.restartAll();

      assertThat(
              nodes
                  .run(0, "recover", "--accept-data-loss", "--witness", spare.list())
                  .succeeds()
                  .out())
          .contains("UNKNOWN: in slots", "its latest writes may be lost");
      assertThat(nodes.call(0, "GET", "k")).isEqualTo(BALANCE);
    }
  }

  /** B241. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void survivorsThatRestartAsTheirGenerationBeginsKeepTheirLogs(boolean isFormerLost)
      throws Exception {
    try (var nodes = start(3);
        var spare = spareWitness()) {
      if (isFormerLost) {
        nodes.witnesses().kill(0);
      }
      Object[] flags = {"--accept-data-loss", "--witness", spare.list()};
      // Beginning a generation takes longer than this, so the run stops there.
      assertThat(nodes.run(0, "recover", flags, "--timeout=1s").out()).contains("Generation");

      nodes.restartAll();
      nodes.await("all have their leases", () -> leases() == config.ids().size());
      // New witnesses vouch for no disk. This word is no help to one that is taken for old.
      nodes.run(0, "resume").succeeds();
      nodes.await("the shard leads", () -> nodes.status().shards().getFirst().leader() != null);

      assertThat(nodes.run(0, "recover", flags).succeeds().out()).doesNotContain("may be lost");
      assertThat(nodes.call(0, "GET", "k")).isEqualTo(BALANCE);
    }
  }

  private SeparateNodes start(int size) throws Exception {
    int port = Ports.freeFor(size);
    var members = IntStream.range(0, size).mapToObj(id -> Ports.member(id, port, false)).toList();
    config = new ClusterConfig("books", 1, members, null);
    var nodes = new SeparateNodes(dir, config);
    config.ids().forEach(nodes::found);
    nodes.restartAll();
    assertThat(nodes.call(0, "SET", "k", "balance")).isEqualTo(new Reply.Status("OK"));
    nodes.awaitAllUp();
    return nodes;
  }

  private long leases() {
    return ClusterSnapshot.of(config).reports().values().stream()
        .filter(it -> it.disk().hasLease())
        .count();
  }

  private SeparateWitnesses spareWitness() {
    return new SeparateWitnesses(dir.resolve("spare"), SeparateWitnesses.freeAddresses(1))
        .startOnce();
  }
}
