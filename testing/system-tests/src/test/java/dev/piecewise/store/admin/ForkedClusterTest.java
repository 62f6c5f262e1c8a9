package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.cli.audit.InProcessSubcommands;
import dev.piecewise.client.PiecewiseClient;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which recoveries make another cluster, for clients and for the feed. */
class ForkedClusterTest {
  private static final Pattern CURSOR = Pattern.compile("--after (\\S+)");

  @TempDir Path dir;
  @TempDir Path copies;

  /** B2012 and B2044. */
  @Test
  void onlyThatOfACopyAtNewAddresses() throws Exception {
    int port = Ports.freeFor(2);
    var saved = new ClusterConfig("books", 1, List.of(Ports.member(0, port, false)), null);
    var moved = saved.withNodes(List.of(Ports.member(1, port, false)));
    try (var live = new SeparateNodes(dir, saved);
        var drill = new SeparateNodes(copies, moved)) {
      live.found(0);
      live.start(0);
      live.awaitAllUp();
      assertThat(live.call(0, "SET", "a", "copied")).isEqualTo(new Reply.Status("OK"));
      live.killAll();
      DurabilityTest.copy(live.data(0), drill.data(0));
      DurabilityTest.copy(live.data(0), dir.resolve("cold"));
      live.start(0);
      drill.start(0);
      live.awaitAllUp();
      assertThat(live.call(0, "SET", "a", "later")).isEqualTo(new Reply.Status("OK"));
      drill.awaitLog(0, "serves clients");
      assertThat(drill.call(0, "NODES")).isEqualTo(new Reply.Sequence(List.of()));

      try (var ofLive = connect(saved);
          var ofDrill = connect(moved)) {
        recover(moved, "--witness", drill.witnesses().list());
        assertThat(ofDrill.get("a")).contains("copied");
        feed(saved, "--after", cursorOf(moved)).isRefused("no cursor of this cluster");
        feed(moved, "--after", cursorOf(saved)).isRefused("no cursor of this cluster");

        live.killAll();
        Folders.erase(live.data(0));
        DurabilityTest.copy(dir.resolve("cold"), live.data(0));
        live.start(0);
        live.awaitLog(0, "serves clients");
        assertThat(recover(saved).out()).contains("Generation 1-");
        assertThat(ofLive.get("a")).contains("copied");
      }
    }
  }

  private static PiecewiseClient connect(ClusterConfig config) {
    return PiecewiseClient.to(config.node(0).client().toString())
        .patience(TestCluster.PATIENCE)
        .connect();
  }

  private static Verb recover(ClusterConfig config, Object... flags) {
    return Verb.run("recover", "--connect", config.node(0).client(), "--accept-data-loss", flags)
        .succeeds();
  }

  /** In a process of its own, since it writes to standard output. */
  private static Verb feed(ClusterConfig config, String... flags) throws Exception {
    var command = new ArrayList<>(new InProcessSubcommands().launcher());
    command.addAll(List.of("feed", "--connect=" + config.node(0).client()));
    command.addAll(List.of(flags));
    Process process = new ProcessBuilder(command).start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new Verb(process.waitFor(), out, err);
  }

  private static String cursorOf(ClusterConfig config) throws Exception {
    return CURSOR
        .matcher(feed(config).succeeds().err())
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
