package dev.piecewise.cli.audit;

import dev.piecewise.audit.operator.Subcommands;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.Ports;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The cluster that an audit starts for itself. For any other shape, use up and --dir. */
final class OwnCluster {
  @Option(names = "--nodes", paramLabel = "N", description = "Nodes with shards. Moves take four.")
  private int nodes = 4;

  @Option(names = "--shards", paramLabel = "N", description = "Shards at first.")
  private int shards = 6;

  @Option(names = "--coordinators", paramLabel = "N", description = "More nodes, with no shards.")
  private int coordinators = 1;

  @Option(names = "--port", paramLabel = "P", description = "As for up. Default: a free one.")
  private Integer port;

  @Option(
      names = "--save-every",
      paramLabel = "COMMANDS",
      description = "As for up. Low, so that logs are cut and a node that was away needs a copy.")
  private int saveEvery = 500;

  /** It runs until it is closed, or this process ends. */
  Closeable up(Path dir, Subcommands subcommands) {
    var stop = new Thread(() -> subcommands.run(List.of("down", "--dir", dir.toString())));
    var words = new ArrayList<>(List.of("up", "--dir", dir.toString()));
    words.add("--nodes=" + nodes);
    words.add("--shards=" + shards);
    words.add("--coordinators=" + coordinators);
    words.add("--save-every=" + saveEvery);
    words.add("--port=" + (port == null ? Ports.freeFor(nodes + coordinators) : port));
    Runtime.getRuntime().addShutdownHook(stop);
    require(subcommands.run(words));
    return () -> {
      subcommands.run(List.of("down", "--dir", dir.toString()));
      Runtime.getRuntime().removeShutdownHook(stop);
    };
  }

  /** Ends this verb as that one ended, if it failed. */
  static void require(Subcommands.Outcome outcome) {
    if (!outcome.succeeded()) {
      throw new Exit(outcome.exitCode(), outcome.lastWords());
    }
  }
}
