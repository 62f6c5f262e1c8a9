package dev.piecewise.store.admin;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    sortOptions = false,
    description = {
      "Moves every replica off a node, live or dead, and keeps them off. Returns when it has none.",
      "The node goes on serving clients until it is stopped."
    })
public final class DrainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", description = "The node's id.")
  private int node;

  @Option(names = "--undo", description = "Lets the node hold replicas again.")
  private boolean undo;

  @Mixin private ChangeOptions change;

  @Override
  public Integer call() throws InterruptedException {
    return undo
        ? change.make(List.of("UNDRAIN", node), _ -> "Node " + node + " is not drained.")
        : change.make(
            List.of("DRAIN", node),
            _ -> "Node " + node + " holds no replicas.",
            cluster -> ClusterProgress.ofDrain(node, cluster));
  }
}
