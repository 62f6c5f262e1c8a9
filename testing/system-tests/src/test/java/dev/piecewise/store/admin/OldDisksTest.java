package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.nodesThat;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Most of a shard's disks go back in place, as to snapshots, and the witness does not. */
class OldDisksTest {
  private static final List<Integer> FIRST = List.of(0, 1, 2);

  @TempDir Path dir;
  @TempDir Path attic;

  /** K3. */
  @Test
  void aClusterWhoseDisksHaveAllGoneBackWaitsForRecover() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 4)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      cluster.killAll();
      backups.take(FIRST);
      cluster.run("up").succeeds();
      set(cluster, 0, "k", "new");

      cluster.killAll();
      backups.putBack(FIRST);
      Verb up = cluster.run("up");
      assertThat(up.exitCode()).isEqualTo(Exit.FAILED);
      assertThat(up.err()).contains("on a disk that has gone back", "recover --accept-data-loss");

      // Neither resume nor a restart makes them current.
      assertThat(cluster.run("resume").out()).contains("No node waits", "nodes 0, 1 and 2");
      cluster.killAll();
      FIRST.forEach(cluster::start);
      assertNeverAnswers(cluster.connect(0), "k");
      assertThat(nodesThat(Status.Node::oldDisk, cluster.await("all answer", Scenes::allAnswer)))
          .isEqualTo(FIRST);

      assertThat(cluster.run("recover", "--accept-data-loss").succeeds().out())
          .contains("UNKNOWN", "0-4095");
      assertHolds(cluster, 0, "k", "old");
      set(cluster, 0, "k", "recovered");
      cluster.awaitHealthy();
      cluster.killAll();
      cluster.run("up").succeeds();
      assertHolds(cluster, 0, "k", "recovered");
    }
  }

  /** K2. The snapshots are of running nodes, which do not restart before the write. */
  @Test
  void twoOldDisksAndARunningNodeThatMissedTheWriteElectNobody() throws Exception {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
    List<Integer> old = List.of(0, 1);
    try (var cluster = TestCluster.start(dir, 3, 1, "--no-balance")) {
      var backups = new Backups(attic, cluster::data);
      Firewall firewall = cluster.firewall();
      set(cluster, 0, "k", "old");
      for (int node : old) {
        cluster.pause(node);
        backups.take(List.of(node));
        cluster.resume(node);
      }
      cluster.awaitHealthy();
      // A snapshot that has the witness's last mark cannot be told from a power cut.
      Thread.sleep(LeaseTimes.TICK.multipliedBy(4));
      try {
        firewall.cutOff(2);
        set(cluster, 0, "k", "new");
        old.forEach(cluster::kill);
        backups.putBack(old);
        old.forEach(cluster::start);
      } finally {
        firewall.heal();
      }

      assertNeverAnswers(cluster.connect(2), "k");
      Status status = cluster.await("all answer", Scenes::allAnswer);
      assertThat(status.ownerOf(0).diagnosis().causes())
          .containsEntry(ReplicaCondition.OLD_DISK, old);
      assertThat(status.ownerOf(0).diagnosis().cure()).contains("`recover --accept-data-loss`");
    }
  }

  /** B23. The directory runs throughout, and no other shard has heard of the vote. */
  @Test
  void aShardThatHasLostAVoteDoesNotServeWhileACoordinatorMayCountIt() throws Exception {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
    List<Integer> second = List.of(3, 4, 5);
    int coordinator = 6;
    // In shards 0 and 1.
    String near = "b";
    String far = "a";
    try (var cluster = TestCluster.start(dir, 6, 2, "--coordinators=1", "--no-balance")) {
      var backups = new Backups(attic, cluster::data);
      Firewall firewall = cluster.firewall();
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,5").succeeds();
      cluster.run("move", "directory", "--to", "3,4,5").succeeds();
      set(cluster, coordinator, near, "old");
      set(cluster, coordinator, far, "old");
      FIRST.forEach(cluster::kill);
      backups.take(FIRST);
      cluster.run("up").succeeds();
      assertHolds(cluster, coordinator, near, "old");

      try (var client = cluster.connect(coordinator)) {
        // This connection's coordinator begins no attempt on a shard that it has not heard lately.
        assertThat(client.call("GET", far)).isEqualTo(new Reply.Bulk("old"));
        var write = new FutureTask<>(() -> client.call("MSET", near, "new", far, "new"));
        try {
          firewall.cutOff(second);
          Thread.startVirtualThread(write);
          cluster.await("the first shard has voted", status -> status.inDoubt() > 0);
          cluster.pause(coordinator);
          FIRST.forEach(cluster::kill);
        } finally {
          firewall.heal();
        }
        backups.putBack(FIRST);
        FIRST.forEach(cluster::start);
        assertNeverAnswers(cluster.connect(3), near);
        cluster.resume(coordinator);
        write.get();
      }

      assertThat(cluster.await("all answer", Scenes::allAnswer).ownerOf(0).diagnosis().causes())
          .containsEntry(ReplicaCondition.OLD_DISK, FIRST);
      assertThat(cluster.run("recover", "--accept-data-loss").succeeds().out())
          .contains("UNKNOWN", "0-8191");
    }
  }
}
