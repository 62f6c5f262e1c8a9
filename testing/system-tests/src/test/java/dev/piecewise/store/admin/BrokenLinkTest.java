package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B514 and B64. Nodes 0 and 1 cannot reach each other, and both reach the others. */
class BrokenLinkTest {
  private static final int SHARDS = 8;

  @TempDir Path dir;

  @BeforeEach
  void needsAFirewall() {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
  }

  @Test
  void bothEndsServeEveryShardAndOutliveTheirRelay() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, SHARDS, "--coordinators=1");
        var load = new Background(cluster)) {
      Firewall firewall = cluster.firewall();
      try {
        firewall.cutOneWay(0, 1);
        firewall.cutOneWay(1, 0);
        servesAtBothEnds(cluster);
        load.awaitCommits();
        cluster.await("both ends name the link", it -> endsOfBrokenLinks(it).equals(List.of(1, 0)));
        cluster
            .awaitStatusText("Broken link: node 0 reaches node 1 only through node [23]")
            .succeeds();
        cluster.awaitMetric(0, "piecewise_links_broken", 1);

        // The coordinator is now the only way between the two that are left of each shard.
        cluster.kill(2);
        servesAtBothEnds(cluster);
        cluster.start(2);
        cluster.awaitHealthy();
        cluster.pause(3);
        servesAtBothEnds(cluster);
        cluster.resume(3);
        load.awaitCommits();
      } finally {
        assertThat(firewall.heal()).isPositive();
      }
      cluster.await("the link is whole", it -> endsOfBrokenLinks(it).isEmpty());
      // Only the direct way is left.
      cluster.kill(2);
      cluster.kill(3);
      servesAtBothEnds(cluster);
      cluster.start(2);
      cluster.start(3);
      load.stopAndAudit();
    }
  }

  @Test
  void soTheyDoOverTlsWithOneDirectionCut() throws Exception {
    var authority = Authority.in(dir.resolve("tls"));
    try (var cluster =
            TestCluster.start(
                dir.resolve("c"),
                3,
                SHARDS,
                authority.trustFlag(),
                "--tls-cert-file=" + authority.file("node.crt"),
                "--tls-key-file=" + authority.file("node.key"));
        var load = new Background(cluster)) {
      Firewall firewall = cluster.firewall();
      try {
        firewall.cutOneWay(0, 1);
        servesAtBothEnds(cluster);
        load.awaitCommits();
      } finally {
        assertThat(firewall.heal()).isPositive();
      }
      load.stopAndAudit();
    }
  }

  private static List<Integer> endsOfBrokenLinks(Status status) {
    return status.nodes().stream()
        .flatMap(node -> node.brokenLinks().stream())
        .map(Status.BrokenLink::peer)
        .toList();
  }

  /** Each command needs the leader of every shard. */
  private static void servesAtBothEnds(TestCluster cluster) throws IOException {
    var mset = new StringBuilder("MSET");
    var mget = new StringBuilder("MGET");
    var txn = new StringBuilder();
    for (int key = 0; key < 8 * SHARDS; key++) {
      mset.append(" link:%d v".formatted(key));
      mget.append(" link:%d".formatted(key));
      txn.append(" ADD link:n%d 1".formatted(key));
    }
    Cluster nodes = cluster.forClients();
    for (int node : List.of(0, 1)) {
      try (Client client = nodes.dialler().connect(nodes.nodes().get(node), TestCluster.PATIENCE)) {
        String payment = "TXN link:" + System.nanoTime() + txn;
        for (String command : List.of(mset.toString(), mget.toString(), payment, "DBSIZE")) {
          long deadlineNanos = System.nanoTime() + TestCluster.PATIENCE.toNanos();
          while (client.call(command.split(" ", -1)) instanceof Reply.Failure error) {
            assertThat(System.nanoTime() - deadlineNanos)
                .as(() -> "node " + node + " says " + error + "\n" + cluster.describe())
                .isNegative();
          }
        }
      }
    }
  }
}
