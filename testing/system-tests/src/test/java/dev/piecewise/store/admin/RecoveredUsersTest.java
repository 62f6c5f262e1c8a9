package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.node.NodeReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All disks go back to before a deletion of a user, which only the witness still has. */
@Timeout(300)
class RecoveredUsersTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  @TempDir Path dir;

  /** B356. The directory leads again on its old users, and cannot reach the witness. */
  @Test
  void aChangeDuringRecoverRevivesNobody() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1, "--secure")) {
      var logins = new Logins(cluster);
      goBackToBeforeADeletion(cluster);
      var recover = new FutureTask<>(() -> cluster.run("recover", "--accept-data-loss"));
      Thread.ofVirtual().start(recover);
      cluster.await("a generation has begun", _ -> haveAllLeftTheFirstGeneration());
      cluster.await(
          "the directory leads",
          _ -> reports().anyMatch(it -> it.directory() != null && it.directory().serving()));
      cluster.pauseWitness(0);
      for (int tries = 0; tries < 4; tries++) {
        try (var operator = cluster.connectAsOperator(0)) {
          operator.call("ACL", "SETUSER", "cards", "off");
        }
      }
      cluster.resumeWitness(0);
      recover.get().succeeds();

      logins.acl("SETUSER cards on").succeeds();
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("cards", "default");
      assertThat(NODES).noneMatch(node -> logins.admits(node, "loans", "pw"));
    }
  }

  /** B264. */
  @Test
  void theDeletionIsKept() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1, "--secure")) {

      goBackToBeforeADeletion(cluster);
      cluster.run("recover", "--accept-data-loss").succeeds();

      assertThat(NODES).noneMatch(node -> new Logins(cluster).admits(node, "loans", "pw"));
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("default");
    }
  }

  private Stream<NodeReport> reports() {
    return LocalCluster.in(new ClusterFolder(dir.resolve("c")))
        .survey()
        .reports()
        .values()
        .stream();
  }

  private boolean haveAllLeftTheFirstGeneration() {
    return reports().filter(it -> !it.generation().current().equals(Generation.FIRST)).count()
        == NODES.size();
  }

  private void goBackToBeforeADeletion(TestCluster cluster) throws IOException {
    var logins = new Logins(cluster);
    logins.acl("SETUSER loans on >pw ~loans:* +@all").succeeds();
    cluster.run("down").succeeds();
    for (int node : NODES) {
      DurabilityTest.copy(cluster.data(node), dir.resolve("copy-" + node));
    }
    cluster.run("up").succeeds();
    logins.acl("DELUSER loans").succeeds();
    cluster.killAll();
    for (int node : NODES) {
      Files.move(cluster.data(node), dir.resolve("lost-" + node));
      Files.move(dir.resolve("copy-" + node), cluster.data(node));
    }
    NODES.forEach(cluster::start);
  }
}
