package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Await;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restart waits for the shard's own voters and for the record of their disks, and for nothing
 * else.
 */
class LocalRestartTest {
  private static final String ON_SHARD_0 = "b";
  private static final String ON_SHARD_1 = "a";

  @TempDir Path dir;

  /** B204. The shards depend on each other, and the other has lost its quorum, or all its nodes. */
  @Test
  void aShardRestartsWhileAnotherIsOutAndSharesTransactionsOnceItIsBack() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 2, "--no-balance", "--repair-after=3600")) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,5").succeeds();
      setBoth(cluster, "first");
      cluster.await("the write is decided", it -> it.allHealthy() && it.inDoubt() == 0);
      set(cluster, 0, ON_SHARD_0, "second");

      cluster.killAll();
      List.of(0, 1, 2).forEach(cluster::start);
      assertHolds(cluster, 0, ON_SHARD_0, "second");

      cluster.await("shard 0 is whole", it -> it.ownerOf(0).state() == Status.Health.HEALTHY);
      int leader = cluster.awaitLeader(0);
      cluster.kill(leader);
      List.of(leader, 3, 4, 5).forEach(cluster::start);
      setBoth(cluster, "third");
      assertHolds(cluster, 4, ON_SHARD_0, "third");
    }
  }

  @Test
  void twoNodesRestartWithoutTheThirdOnceItHasBeenDemoted() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      cluster.kill(2);
      int groups = 3;
      cluster.await("node 2 is demoted", _ -> cluster.marks("member demoted", 0, 1) >= groups);
      setBoth(cluster, "first");
      setBoth(cluster, "second");

      cluster.killAll();
      List.of(0, 1).forEach(cluster::start);
      assertHolds(cluster, 0, ON_SHARD_0, "second");
      setBoth(cluster, "third");

      cluster.start(2);
      cluster.awaitHealthy();
      cluster.kill(1);
      assertHolds(cluster, 2, ON_SHARD_1, "third");
      setBoth(cluster, "fourth");
    }
  }

  /** The learner has kept running, and still takes itself for a voter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDemotedMemberMakesNoQuorumWithAVoterThatHasLostAWrite(boolean erased, @TempDir Path attic)
      throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      cluster.pause(1);
      backups.take(List.of(1));
      cluster.resume(1);
      cluster.awaitHealthy();
      cluster.pause(2);
      int groups = 2;
      cluster.await("node 2 is demoted", _ -> cluster.marks("member demoted", 0, 1) >= groups);
      set(cluster, 0, "k", "new");

      cluster.pause(0);
      cluster.kill(1);
      if (erased) {
        Folders.erase(cluster.data(1));
      } else {
        backups.putBack(List.of(1));
      }
      cluster.start(1);
      cluster.resume(2);
      Scenes.assertNeverAnswers(cluster.connect(2), "k");

      cluster.resume(0);
      cluster.awaitHealthy();
      cluster.kill(0);
      assertHolds(cluster, 2, "k", "new");
    }
  }

  /** B197. */
  @Test
  void aRestartDoesWithoutTheDeadNewcomerOfAMove() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, "--no-balance", "--repair-after=15")) {
      set(cluster, 0, "k", "v");
      cluster.kill(3);
      beginMove(cluster, "0 0 1 3", () -> cluster.status().count(Status.Health.MOVING) == 1);

      cluster.killAll();
      List.of(0, 1, 2).forEach(cluster::start);
      assertHolds(cluster, 0, "k", "v");
    }
  }

  /** B197. The directory never gives them up. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "-1"})
  void norDoesItWaitForTwoThatNeverCaughtUp(String group) throws Exception {
    try (var cluster = TestCluster.start(dir, 5, 1, "--no-balance", "--repair-after=3600")) {
      set(cluster, 0, "k", "v");
      cluster.awaitHealthy();
      List.of(3, 4).forEach(cluster::kill);
      beginMove(cluster, group + " 0 3 4", () -> hasALearner(cluster));

      cluster.killAll();
      List.of(0, 1, 2).forEach(cluster::start);
      assertHolds(cluster, 0, "k", "v");
      cluster.await("the directory serves", it -> it.directoryLeader() != null);
    }
  }

  /** A directory that has no leader drops the order, so it is sent again under its id. */
  private static void beginMove(TestCluster cluster, String groupAndNodes, BooleanSupplier hasBegun)
      throws Exception {
    try (var operator = cluster.connectAsOperator(0)) {
      Await.until(
          "the move has begun",
          () -> operator.call(("PIECEWISE CHANGE 1 MOVE " + groupAndNodes).split(" ", -1)),
          _ -> hasBegun.getAsBoolean());
    }
  }

  private static boolean hasALearner(TestCluster cluster) {
    try (var operator = cluster.connectAsOperator(0)) {
      return operator.call("PIECEWISE", "CHART").toString().contains("learner");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void setBoth(TestCluster cluster, String value) throws IOException {
    try (var client = cluster.connect(0)) {
      assertThat(PlacementTest.insist(client, "MSET", ON_SHARD_0, value, ON_SHARD_1, value))
          .as(cluster::describe)
          .isEqualTo(new Reply.Status("OK"));
    }
  }
}
