package dev.piecewise.store.admin;

import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.node.Address;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "reset",
    description = {
      "Gives the cluster new witnesses when most are lost, or three in place of one.",
      "They are filled from the nodes that answer, so start every node first. Like resume, it is"
          + " your word that none of their disks has gone back. The nodes serve again after 12 s."
    })
final class WitnessResetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Parameters(
      paramLabel = "A,B,C",
      description =
          "The HOST:PORT of each, or witness-K in a local cluster. Each is empty, or a survivor.")
  private String given;

  @Option(
      names = "--old-are-off",
      description =
          "Your word that the witnesses which are not listed will never run again, and that each"
              + " running node is on its latest disk.")
  private boolean oldAreOff;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Address> addresses = target.witnessesAt(given);
    if (!oldAreOff) {
      throw new Exit(
          Exit.BAD_INPUT,
          "former witnesses that still ran could give leases to other nodes. If two answer, use"
              + " witness replace. Otherwise stop them for good, and give --old-are-off.");
    }
    ClusterSnapshot cluster = ClusterSnapshot.of(target.config());
    WitnessesOption.requireEnough(cluster.config(), addresses);
    WitnessReset.requireNodes(cluster);
    Optional<LocalWitnesses> local = target.local().map(LocalCluster::witnesses);
    if (local.isPresent()) {
      local.get().start(addresses);
    }
    Table table = WitnessReset.reset(cluster, target.secret(), addresses);
    if (local.isPresent()) {
      local.get().become(addresses);
    }
    spec.commandLine().getOut().println(WitnessProcedures.announce(table, local.isPresent()));
    return Exit.HELD;
  }
}
