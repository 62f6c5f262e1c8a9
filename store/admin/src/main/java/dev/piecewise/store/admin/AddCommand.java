package dev.piecewise.store.admin;

import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "add",
    sortOptions = false,
    description = {
      "Adds nodes to a running local cluster, and returns when they answer.",
      "The balancer then gives them their share of replicas and leaders."
    })
public final class AddCommand implements Callable<Integer> {
  private static final int MOST = 100;

  @Spec private CommandSpec spec;
  @Mixin private FolderOption where;

  @Parameters(paramLabel = "COUNT", defaultValue = "1", description = "How many. Default: 1.")
  private int count;

  /**
   * Off by default: see {@code coordinatorOnly} in {@code ClusterConfig.Member}. No journal entry
   * covers it.
   */
  @Option(names = "--coordinators", description = "They hold no shards.")
  private boolean coordinators;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (count < 1 || count > MOST) {
      throw new Exit(Exit.BAD_INPUT, "add takes 1 to " + MOST + " nodes at a time.");
    }
    ClusterFolder folder = where.folder();
    ClusterConfig config;
    try (var _ =
        new Progress(spec.commandLine().getErr(), () -> ClusterProgress.ofStart(folder, false))) {
      config = LocalCluster.add(folder, count, coordinators).config();
    }
    for (int id = config.nodes().size() - count; id < config.nodes().size(); id++) {
      spec.commandLine().getOut().printf("Node %d answers on %s.%n", id, config.node(id).client());
    }
    return Exit.HELD;
  }
}
