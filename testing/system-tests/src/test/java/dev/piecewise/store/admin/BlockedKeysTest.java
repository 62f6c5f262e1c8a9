package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A shard that is out keeps no key locked elsewhere, but for those of attempts that it was sent.
 */
class BlockedKeysTest {
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");

  @TempDir Path dir;

  /** The tags b and a are in shards 0 and 1. */
  @Test
  void statusListsEveryKeyThatIsLocked() throws Exception {
    try (var cluster =
            TestCluster.start(
                dir, 5, 2, "--no-balance", "--repair-after=3600", "--suspect-after=3000");
        var client = cluster.connect(0)) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "2,3,4").succeeds();
      assertThat(insist(client, transfer(-1))).isEqualTo(COMMITTED);

      List.of(3, 4).forEach(cluster::pause);
      assertThat(client.call(transfer(0))).matches(Reply::asksAgain);
      cluster.await("shard 1 is out", it -> it.count(Status.Health.UNAVAILABLE) == 1);
      for (int number = 1; number <= 3; number++) {
        assertThat(client.call(transfer(number))).matches(Reply::asksAgain);
        Scenes.set(cluster, 1, "{b}" + number, "5");
      }

      assertThat(cluster.await("it is listed", it -> !it.blocked().isEmpty()).blocked())
          .containsExactly(new Status.Blocked(0, "{b}t0", List.of("{b}0"), List.of(1)));
      cluster.awaitStatusText(
          Pattern.quote("\"{b}t0\" on shard 0 waits for shards [1], and holds \"{b}0\""));

      List.of(3, 4).forEach(cluster::resume);
      assertThat(insist(client, transfer(0))).isEqualTo(COMMITTED);
      Scenes.assertHolds(cluster, 1, "{b}0", "-1");
      assertThat(cluster.status().blocked()).isEmpty();
    }
  }

  /** B230. Shard 0 is on the even nodes. After a move, a new node would seek the leader first. */
  @Test
  void aNodeThatStartsDuringAnOutageLocksNothing() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 2, "--no-balance", "--repair-after=3600")) {
      List.of(1, 3, 5, 4).forEach(cluster::kill);
      cluster.start(4);
      Scenes.set(cluster, 4, "{b}0", "2");

      try (var client = cluster.connect(4)) {
        assertThat(client.call(transfer(0)).toString()).contains("INDOUBT");
      }

      Scenes.assertHolds(cluster, 0, "{b}0", "2");
      assertThat(cluster.status().blocked()).isEmpty();
    }
  }

  private static String[] transfer(int number) {
    return new String[] {
      "TXN", "{b}t" + number, "ADD", "{b}" + number, "-1", "ADD", "{a}" + number, "1"
    };
  }
}
