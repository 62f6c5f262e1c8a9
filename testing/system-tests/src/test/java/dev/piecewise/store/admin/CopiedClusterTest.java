package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.generation.GenerationState;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterConfig.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Nothing that is done to a copy of a cluster's folders reaches the cluster. */
@Execution(ExecutionMode.CONCURRENT)
class CopiedClusterTest {
  private static final Reply OK = new Reply.Status("OK");

  @TempDir Path dir;
  @TempDir Path copies;

  /** U9. The saved description lacks the node that has joined, and the copy's topology has it. */
  @Test
  void aTrialRestoreBecomesAClusterOfItsOwn() throws Exception {
    int port = Ports.freeFor(5);
    List<Member> members =
        IntStream.range(0, 5).mapToObj(id -> Ports.member(id, port, false)).toList();
    var saved = new ClusterConfig("books", 2, members.subList(0, 2), null);
    var grown = saved.withNodes(List.of(members.get(0), members.get(1), members.get(2).asJoined()));
    var moved = saved.withNodes(members.subList(3, 5));
    try (var live = new SeparateNodes(dir, saved);
        var drill = new SeparateNodes(copies, moved)) {
      List.of(0, 1).forEach(live::found);
      live.start(0);
      live.start(1);
      live.awaitLog(0, "serves clients");
      live.describe(grown);
      live.join(2, 0);
      live.await("node 2 holds both shards", () -> live.status().heldBy(2) == 2);
      live.awaitAllUp();
      assertThat(live.call(0, "MSET", "a", "backed up", "b", "backed up")).isEqualTo(OK);
      live.awaitAllUp();
      live.killAll();
      for (int node : List.of(0, 1)) {
        DurabilityTest.copy(live.data(node), drill.data(node));
        live.start(node);
        drill.start(node);
      }
      live.join(2, 0);
      live.awaitAllUp();
      assertThat(live.call(0, "MSET", "a", "later", "b", "later")).isEqualTo(OK);
      drill.awaitLog(0, "serves clients");
      drill.awaitLog(1, "serves clients");
      Object[] onDrill = {"--connect", moved.node(0).client(), "--timeout", "90s"};
      Object[] recover = {"recover", onDrill, "--accept-data-loss"};

      live.kill(1);
      Verb.run(recover, "--json").isRefused("nodes [2] know their peers at other addresses");
      Verb.run(recover, "--lost", 2).isRefused("most nodes are at new addresses");
      live.start(1);
      live.awaitAllUp();
      Verb.run(recover, "--lost", 2, "--witness", live.witnesses().list())
          .isRefused("needs empty witnesses");
      // B682.
      Verb reset =
          Verb.run(
              "witness",
              "reset",
              live.witnesses().list(),
              "--old-are-off",
              "--connect",
              moved.node(0).client());
      assertThat(reset.exitCode()).isEqualTo(Exit.FAILED);
      assertThat(reset.err()).contains("may be a copy of their cluster");
      Verb.run(recover, "--lost", 2, "--witness", drill.witnesses().list()).succeeds();

      assertThat(drill.call(0, "GET", "a")).isEqualTo(new Reply.Bulk("backed up"));
      assertThat(drill.call(0, "SET", "a", "drill")).isEqualTo(OK);
      drill.killAll();
      drill.start(0);
      drill.start(1);
      drill.awaitAllUp();
      assertThat(drill.call(1, "GET", "a")).isEqualTo(new Reply.Bulk("drill"));
      live.awaitAllUp();
      assertThat(live.call(2, "GET", "a")).isEqualTo(new Reply.Bulk("later"));
      assertThat(ClusterSnapshot.of(grown).reports().values())
          .hasSize(3)
          .allMatch(it -> it.generation().equals(GenerationState.FOUNDED));
      assertThat(live.log(2)).contains("taken for a copy");
    }
  }

  @Test
  void aCopyWithMostNodesAtNewAddressesDoesNotTakeTheWitnessOfAnOriginalThatIsDown()
      throws Exception {
    int port = Ports.freeFor(5);
    List<Member> members =
        IntStream.range(0, 5).mapToObj(id -> Ports.member(id, port, false)).toList();
    var saved = new ClusterConfig("books", 1, members.subList(0, 3), null);
    var moved = saved.withNodes(List.of(members.get(3), members.get(4), members.get(2)));
    try (var live = new SeparateNodes(dir, saved);
        var drill = new SeparateNodes(copies, moved)) {
      saved.ids().forEach(live::found);
      for (int node : saved.ids()) {
        live.start(node);
      }
      live.awaitAllUp();
      live.killAll();
      for (int node : saved.ids()) {
        DurabilityTest.copy(live.data(node), drill.data(node));
        drill.start(node);
      }
      drill.await("the copy answers", () -> ClusterSnapshot.of(moved).reports().size() == 3);

      Object[] onDrill = {"--connect", moved.node(0).client()};
      Verb.run("recover", onDrill, "--accept-data-loss")
          .isRefused("most nodes are at new addresses");

      // B682. By then the witness hears no original.
      Thread.sleep(LeaseTimes.SILENCE);
      Verb reset = Verb.run("witness", "reset", live.witnesses().list(), "--old-are-off", onDrill);
      assertThat(reset.exitCode()).isEqualTo(Exit.FAILED);
      assertThat(reset.err()).contains("may be a copy of their cluster");
    }
  }

  /** B191. */
  @Test
  void noSubcommandReachesTheOriginalThroughACopyOfItsFolder() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      cluster.killAll();
      Path copy = copies.resolve("copy");
      DurabilityTest.copy(dir, copy);
      cluster.run("up").succeeds();

      for (String line :
          List.of(
              "up",
              "start 0",
              "status",
              "locate k",
              "split 0",
              "move 0 --to 0",
              "drain 0",
              "remove 0",
              "add 1",
              "witness reset witness-0 --old-are-off",
              "resume",
              "recover --accept-data-loss",
              "bench --accounts 10 --time 1s")) {
        Verb.run(line.split(" "), "--dir", copy)
            .isRefused("in use by the node that runs on " + cluster.data(0));
      }
      Verb.run("down", "--dir", copy).succeeds();

      cluster.awaitHealthy();
    }
  }
}
