package dev.piecewise.store.admin;

import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = {
      "Starts one stopped node or witness of a local cluster, on whatever its folder holds.",
      "Returns when it answers. A node shows as recovering until it has caught up. Its start also"
          + " revives any dead witness."
    })
public final class StartCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private FolderOption where;

  @Parameters(paramLabel = "NODE", description = "A node's id, from 0, or witness-K.")
  private String name;

  @Override
  public Integer call() throws Exception {
    LocalCluster cluster = LocalCluster.in(where.folder());
    Optional<Integer> witness = LocalWitnesses.numberIn(name);
    if (witness.isPresent()) {
      cluster.requireSecretOfRunningNodes();
      cluster.startWitness(witness.get());
      spec.commandLine()
          .getOut()
          .printf("%s listens on %s.%n", name, cluster.witnesses().address(witness.get()));
      return Exit.HELD;
    } else if (!name.matches("-?\\d{1,9}")) {
      throw new Exit(Exit.BAD_INPUT, "'" + name + "' is neither a node's id nor witness-K.");
    }
    int id = Integer.parseInt(name);
    var member = Exit.onBadInput(() -> cluster.config().node(id));
    cluster.requireSecretOfRunningNodes();
    cluster.start(id);
    spec.commandLine().getOut().printf("Node %d answers on %s.%n", id, member.client());
    return Exit.HELD;
  }
}
