package dev.piecewise.store.admin;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    sortOptions = false,
    description = {
      "Takes a drained node, or one that only coordinates, out of the cluster for good.",
      "It may be live or dead. If it runs, it stops. Its id is never used again, but a new node may"
          + " join at its addresses."
    })
public final class RemoveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", description = "The node's id.")
  private int node;

  @Mixin private ChangeOptions change;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int exitCode = change.make(List.of("REMOVE", node), _ -> "Node " + node + " has been removed.");
    Optional<LocalCluster> local = change.local();
    if (local.isPresent()) {
      local.get().recordRemoval(node);
    }
    return exitCode;
  }
}
