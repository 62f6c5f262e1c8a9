package dev.piecewise.store.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = {
      "Starts one stopped node of a local cluster, on whatever its data folder holds.",
      "Returns when the node answers. It shows as recovering until it has caught up."
    })
public final class StartCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private FolderOption where;

  @Parameters(paramLabel = "NODE", description = "The node's id, from 0.")
  private int id;

  @Override
  public Integer call() throws Exception {
    LocalCluster cluster = LocalCluster.in(where.folder());
    var member = Exit.onBadInput(() -> cluster.config().node(id));
    cluster.requireSecretOfRunningNodes();
    cluster.start(id);
    spec.commandLine().getOut().printf("Node %d answers on %s.%n", id, member.client());
    return Exit.HELD;
  }
}
