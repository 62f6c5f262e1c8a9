package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static dev.piecewise.store.admin.UncertainOutcomeTest.assertUncertain;
import static dev.piecewise.store.admin.UncertainOutcomeTest.pay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.admin.OldFolder.Transfer;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.ops.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What {@code recover} makes of the ids that no commit history has, and of those that are whole.
 */
class FencedIdsAfterRecoverTest {
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");

  @TempDir Path dir;
  @TempDir Path copies;

  /** B389. Shard 0 has {@code b} and lives on. Shard 1 has {@code a}, and is lost whole. */
  @Test
  void restoredIdsAreFencedThroughASplitAndABackupUntilReopened() throws Exception {
    Reply declined;
    try (var cluster = TestCluster.start(copies.resolve("original"), 1, 2);
        Client client = cluster.connect(0)) {
      assertThat(List.of(pay(client, "{b}kept"), pay(client, "{b}unasked"), pay(client, "{a}lost")))
          .containsOnly(COMMITTED);
      declined = insist(client, "TXN", "{b}declined", "ADDMIN", "b", "-1", "0");
      cluster.run("backup", "--to", copies.resolve("first")).succeeds();
    }
    Verb.run("restore", "--from", copies.resolve("first"), "--dir", dir, "--nodes", 5).succeeds();
    try (var cluster = TestCluster.resume(dir, "--no-balance", "--repair-after=3600");
        Client client = cluster.connect(0)) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,2").succeeds();
      assertThat(insist(client, "TXN", "{b}later", "ADD", "f", "1")).isEqualTo(COMMITTED);
      cluster.awaitErasures();
      cluster.awaitHealthy();
      List.of(2, 3, 4).forEach(cluster::kill);

      String said =
          cluster.run("recover", "--lost", "2,3,4", "--accept-data-loss").succeeds().out();

      assertThat(said).contains("FENCED: every id that committed", "FENCED: in slots 8192-16383");
      assertUncertain(pay(client, "{a}lost"));
      assertUncertain(pay(client, "{b}kept"));
      assertThat(insist(client, "TXN.STATUS", "{b}declined")).isEqualTo(declined);
      assertThat(insist(client, "TXN.STATUS", "{b}later")).isEqualTo(COMMITTED);
      assertThat(insist(client, "TXN", "{b}new", "ADD", "a", "1")).isEqualTo(COMMITTED);
      cluster.run("split", 1, "--at", Slots.of(Bytes.of("a")), "--timeout=1m").succeeds();
      assertUncertain(pay(client, "{a}new"));
      cluster.run("backup", "--to", copies.resolve("second")).succeeds();

      cluster.run("recover", "--reopen", "--accept-data-loss").isRefused("give it alone");
      assertThat(cluster.run("recover", "--reopen").succeeds().out()).contains("8192-16383");

      assertThat(insist(client, "TXN", "{a}newer", "ADD", "a", "1")).isEqualTo(COMMITTED);
      for (String id : List.of("{a}lost", "{a}new", "{b}unasked")) {
        assertUncertain(pay(client, id));
      }
      assertThat(insist(client, "GET", "b")).isEqualTo(new Reply.Bulk("-90"));
    }
    Path again = copies.resolve("again");
    Verb.run("restore", "--from", copies.resolve("second"), "--dir", again, "--nodes", 1)
        .succeeds();
    try (var cluster = TestCluster.resume(again);
        Client client = cluster.connect(0)) {
      assertUncertain(pay(client, "{b}unasked"));
      assertUncertain(pay(client, "{a}never-seen"));
      assertThat(insist(client, "TXN.STATUS", "{b}later")).isEqualTo(COMMITTED);
    }
  }

  /** B242. Release 0.1.0 kept no history, and has left attempts in doubt. Shard 2 is lost whole. */
  @Test
  void noTransferOfTheFirstReleaseIsCommittedOrAppliedAgain() throws Exception {
    OldFolder told =
        OldFolder.unpack(Path.of("..", "old-folders", "305d4910", "mid-transaction.zip.xz"), dir);
    try (var cluster = TestCluster.resume(dir.resolve("cluster"));
        Client client = cluster.connect(1)) {
      cluster.await("nothing is in doubt", it -> it.allHealthy() && it.inDoubt() == 0);
      var before = new HashMap<Transfer, Reply>();
      for (Transfer transfer : told.transfers()) {
        before.put(transfer, insist(client, "TXN.STATUS", transfer.id()));
      }
      List.of(0, 3, 4).forEach(cluster::kill);
      cluster.run("recover", "--lost", "0,3,4", "--accept-data-loss").succeeds();
      Reply balances = balances(client, told);

      for (Transfer transfer : told.transfers()) {
        if (before.get(transfer).equals(COMMITTED)) {
          assertUncertain(insist(client, transfer.command().toArray(String[]::new)));
        }
      }

      assertThat(before.values()).contains(COMMITTED);
      assertThat(balances(client, told)).isEqualTo(balances);
    }
  }

  /** Two folders go back. The third has every write, but none of them in its saved table. */
  @Test
  void aRecoveryThatLosesNothingChangesNoOutcome() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, "--no-balance")) {
      cluster.killAll();
      for (int node : List.of(0, 1)) {
        DurabilityTest.copy(cluster.data(node), copies.resolve("node" + node));
      }
      cluster.run("up").succeeds();
      var told = new HashMap<String, Reply>();
      try (Client client = cluster.connect(2)) {
        told.put("{a}paid", pay(client, "{a}paid"));
        told.put("{a}within", insist(client, "TXN", "{a}within", "ADD", "a", "1"));
        told.put("{a}declined", insist(client, "TXN", "{a}declined", "ADDMIN", "b", "-1", "0"));
        // Later commands show that those have committed. A healthy replica may lag by seconds, so
        // node 2 is certain to store them only if no majority is without it.
        cluster.awaitHealthy();
        cluster.kill(0);
        for (int round = 0; round < 100; round++) {
          insist(client, "MSET", "{a}later", "1", "{b}later", "1");
        }
      }
      cluster.killAll();
      for (int node : List.of(0, 1)) {
        Snapshot.putBack(copies.resolve("node" + node), cluster.data(node));
      }
      List.of(0, 1, 2).forEach(cluster::start);

      String said = cluster.run("recover", "--accept-data-loss").succeeds().out();

      assertThat(said).contains("latest writes may be lost", "USERS: ").doesNotContain("FENCED");
      try (Client client = cluster.connect(2)) {
        for (var outcome : told.entrySet()) {
          assertThat(insist(client, "TXN.STATUS", outcome.getKey()))
              .as(said)
              .isEqualTo(outcome.getValue());
        }
      }
    }
  }

  private static Reply balances(Client client, OldFolder told) throws IOException {
    return insist(
        client,
        IntStream.rangeClosed(0, told.accounts())
            .mapToObj(it -> it == 0 ? "MGET" : "account:" + (it - 1))
            .toArray(String[]::new));
  }
}
