package dev.piecewise.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Ports;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoAndBenchTest {
  @TempDir Path root;

  private Process demo() throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Dpiecewise.root=" + root,
            Piecewise.class.getName(),
            "demo");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.redirectErrorStream(true).start();
  }

  private static void readUntil(BufferedReader story, String words) throws IOException {
    var told = new ArrayList<String>();
    for (String line; (line = story.readLine()) != null; told.add(line)) {
      if (line.contains(words)) {
        return;
      }
    }
    throw new AssertionError("the demo never said '" + words + "', but " + told);
  }

  private void assertNothingIsLeft() {
    assertThat(root.resolve(".piecewise")).isEmptyDirectory();
    assertThat(ProcessHandle.allProcesses().flatMap(each -> each.info().commandLine().stream()))
        .noneMatch(command -> command.contains(root.toString()));
  }

  @Test
  void theDemoKillsALeaderLosesNothingAndCleansUp() throws Exception {
    Process demo = demo();

    for (String words : List.of("kill -9", "taken over", "no money was lost", "audit passed")) {
      readUntil(demo.inputReader(), words);
    }
    assertThat(demo.waitFor()).isZero();
    assertNothingIsLeft();
  }

  @Test
  void anInterruptedDemoCleansUpToo() throws Exception {
    Process demo = demo();
    readUntil(demo.inputReader(), "Opening");
    assertThat(demo.children()).as("three nodes and a witness").hasSize(4);

    demo.destroy();
    demo.waitFor();
    assertNothingIsLeft();
  }

  @Test
  void theNodesOfAKilledDemoDieWithIt() throws Exception {
    Process demo = demo();
    readUntil(demo.inputReader(), "Opening");
    List<ProcessHandle> nodes = demo.children().toList();
    assertThat(nodes).as("three nodes and a witness").hasSize(4);

    demo.toHandle().destroyForcibly();
    long deadlineNanos = System.nanoTime() + TestCluster.PATIENCE.toNanos();
    while (nodes.stream().anyMatch(node -> node.info().arguments().isPresent())) {
      assertThat(System.nanoTime())
          .as("the time by which they have stopped")
          .isLessThan(deadlineNanos);
      Thread.sleep(50);
    }
  }

  @Test
  void twoGeneratorsShareARunOnLoadedAccountsAndAnotherRunFollows() throws Exception {
    String[] brief = {"--rate=300", "--time=2s", "--warm-up=0s", "--accounts=5000", "--loaded"};
    String meet = "--meet=127.0.0.1:" + Ports.freeFor(1);
    try (var cluster = TestCluster.start(root, 3, 4, "--load-ledger=5000");
        var threads = Executors.newCachedThreadPool()) {
      var second = threads.submit(() -> cluster.run("bench", brief, meet, "--generator=1/2"));
      JsonNode report =
          cluster.run("bench", brief, meet, "--generator=0/2", "--json").succeeds().json();

      second.get().succeeds();
      assertThat(report.at("/audit/transfers").asLong())
          .isBetween(450L, 750L)
          .isEqualTo(report.at("/figures/transfers/count").asLong());
      assertThat(report.at("/audit/untouched").asLong()).isGreaterThan(3_000);
      assertThat(cluster.run("bench", brief, "--via=1,2").succeeds().out())
          .contains("The audit passed");

      var other = threads.submit(() -> cluster.run("bench", brief, meet, "--generator=1/2"));
      cluster.run("bench", brief, meet, "--generator=0/2", "--zipf=0").isRefused("different flags");
      other.get().isRefused("different flags");
      cluster.run("bench", brief, meet, "--generator=2/2").isRefused("from 0 to N - 1");
      cluster.run("bench", "--accounts=4000000000").isRefused("--load-ledger");
    }
  }

  @Test
  void benchReportsAnAuditedRunAndCanGoOnFromItsBalances() throws Exception {
    String[] brief = {"--rate=500", "--time=2s", "--warm-up=1s", "--accounts=5000"};
    try (var cluster = TestCluster.start(root, 3, 8)) {
      JsonNode report = cluster.run("bench", brief, "--json").succeeds().json();

      assertThat(report.get("audit_passed").asBoolean()).isTrue();
      assertThat(report.at("/figures/committed").asLong()).isBetween(700L, 1200L);
      assertThat(report.get("committed_per_second").asDouble())
          .isEqualTo(
              (report.at("/figures/committed").asLong()
                      - report.at("/figures/committed_late").asLong())
                  / 2.0);
      assertThat(report.at("/figures/reads/p99_ms").asDouble()).isPositive();
      assertThat(report.at("/costs/cpu_micros_per_commit").asDouble()).isPositive();
      assertThat(report.at("/audit/transfers").asLong())
          .as("the warm-up is audited too")
          .isGreaterThan(report.at("/figures/transfers/count").asLong());

      String node = "127.0.0.1:" + cluster.port(1);
      assertThat(Verb.run("bench", "--connect", node, brief, "--reuse").succeeds().out())
          .containsSubsequence("Waits, in ms", "offered in-time", "The audit passed");

      // It stops climbing where the cluster falls behind, which a new one may at 500 a second.
      String[] slow = {"--rate=20,40", "--time=4s", "--warm-up=1s", "--accounts=5000"};
      JsonNode ladder = cluster.run("bench", slow, "--json").succeeds().json();
      assertThat(ladder.at("/steps/1/figures/committed").asLong()).isPositive();

      String[] fault = {"--fault=pause", "--faults=1", "--away=1s", "--rest=1s"};
      JsonNode stall = cluster.run("bench", brief, fault, "--json").succeeds().json();
      assertThat(stall.at("/stalls/0/stall_ms").asDouble())
          .as("some client waits until it gives up on the paused node")
          .isGreaterThanOrEqualTo(100);

      String everything = "--traffic=one-key,moving,hot-reads,bursts,wide,watch,large,stock";
      JsonNode mixed = cluster.run("bench", brief, everything, "--json").succeeds().json();
      assertThat(mixed.get("audit_passed").asBoolean()).isTrue();
      assertThat(mixed.at("/others/small GET/count").asLong()).isPositive();
    }
  }
}
