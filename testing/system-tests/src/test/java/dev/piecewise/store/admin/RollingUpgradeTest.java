package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.checker.plant.Patch;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Upgrading" in docs/operating.md, from this build to one with a new message and row. */
class RollingUpgradeTest {
  private static final Path ROOT = Path.of(System.getProperty("piecewise.root"));
  private static final List<Integer> NODES = List.of(0, 1, 2);

  @TempDir Path dir;

  @Test
  void theNextReleaseStillBuilds() throws IOException {
    assertThat(buildNextRelease()).isDirectoryRecursivelyContaining("glob:**$Greeting.class");
  }

  @Test
  @Tag("long")
  void theLedgerStaysRightAndNothingNewIsSentUntilTheVersionIsRaised() throws Exception {
    Path next = buildNextRelease();
    int port = Ports.freeFor(NODES.size());
    var members = NODES.stream().map(id -> Ports.member(id, port, false)).toList();
    var config = new ClusterConfig("books", 4, members, null);
    try (var nodes = new SeparateNodes(dir, config)) {
      NODES.forEach(nodes::found);
      nodes.restartAll();
      nodes.awaitAllUp();
      assertThat(nodes.run(0, "upgrade").succeeds().out()).contains("already at version 3");

      try (var load =
          new Background(
              ClusterSnapshot.of(config).forClients(), config.retention(), nodes::describe)) {
        load.awaitCommits();
        nodes.overlay(Optional.of(next));
        restart(nodes, 0, load);
        assertThat(nodes.run(1, "status").out())
            .contains("version 3: mixed", "Release next, for versions 3 to 4, is on node 0");
        nodes.run(0, "upgrade").isRefused("until all have the same release");

        nodes.overlay(Optional.empty());
        restart(nodes, 0, load);
        assertThat(nodes.status().version().state()).isEqualTo(VersionStatus.State.CURRENT);

        nodes.overlay(Optional.of(next));
        for (int node : NODES) {
          assertThat(marks(config)).noneMatch(it -> it.matches("greeted.*|.*unreadable messages"));
          restart(nodes, node, load);
        }
        assertThat(nodes.run(1, "status").out()).contains("version 3: upgradable", "`upgrade`");
        assertThat(marks(config)).noneMatch(it -> it.startsWith("greeted"));

        assertThat(nodes.run(1, "upgrade").succeeds().out()).contains("now at version 4");
        nodes.await(
            "each has greeted each",
            () -> marks(config).stream().filter(it -> it.startsWith("greeted")).count() == 9);
        load.awaitCommits();

        theOldReleaseIsNowRefused(nodes, next);
        load.awaitCommits();
        load.stopAndAudit();
      }
    }
  }

  private static void theOldReleaseIsNowRefused(SeparateNodes nodes, Path next) throws Exception {
    nodes.terminate(2);
    assertThat(nodes.run(0, "upgrade").err()).contains("no answer from node 2");
    nodes.overlay(Optional.empty());
    nodes.start(2);
    nodes.awaitRefusal(2, "is of a cluster at version 4");

    Folders.erase(nodes.data(2));
    nodes.start(2);
    nodes.awaitLog(2, "the cluster is at version 4");
    nodes.await(
        "status names it",
        () -> {
          String status = nodes.run(0, "status").out();
          return status.contains("4: mismatch") && status.contains("for version 3, is on node 2");
        });
    assertThat(nodes.status().nodes().get(2).state()).isNotEqualTo(Status.Life.UP);

    nodes.kill(2);
    nodes.overlay(Optional.of(next));
    nodes.start(2);
    nodes.awaitAllUp();
    assertThat(nodes.run(2, "status").out()).contains("at version 4, on release next.");
  }

  private static void restart(SeparateNodes nodes, int node, Background load) throws Exception {
    nodes.terminate(node);
    nodes.start(node);
    nodes.awaitAllUp();
    load.awaitCommits();
  }

  private static List<String> marks(ClusterConfig config) {
    return ClusterSnapshot.of(config).reports().values().stream()
        .flatMap(report -> report.marks().keySet().stream())
        .toList();
  }

  private Path buildNextRelease() throws IOException {
    Patch patch =
        Patch.read(ROOT.resolve("testing/system-tests/src/test/resources/next-release.diff"));
    Path classes = Overlay.compile(patch, ROOT, dir.resolve("next")).folder();
    Files.writeString(
        classes.resolve("type-numbers.txt"),
        Files.readString(ROOT.resolve("store/node/src/main/resources/type-numbers.txt"))
            + "\n3549 dev.piecewise.store.placement.DirectoryProtocol$Greeting\n");
    return classes;
  }
}
