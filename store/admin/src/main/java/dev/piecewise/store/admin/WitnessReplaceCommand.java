package dev.piecewise.store.admin;

import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Replacement;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replace",
    description = {
      "Puts an empty witness in the place of one of the three, while the cluster serves.",
      "The other two must answer. If it is interrupted, run it again."
    })
final class WitnessReplaceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Parameters(
      index = "0",
      paramLabel = "OLD",
      description = "The HOST:PORT of the one that leaves, or witness-K in a local cluster.")
  private String leaver;

  @Parameters(
      index = "1",
      paramLabel = "NEW",
      description = "That of the empty one. It is the same for a witness that has lost its folder.")
  private String newcomer;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = target.config();
    Address old = target.witnessAt(leaver);
    Address next = target.witnessAt(newcomer);
    Optional<LocalWitnesses> local = target.local().map(LocalCluster::witnesses);
    if (local.isPresent()) {
      local.get().start(List.of(next));
    }
    var addresses = new LinkedHashSet<>(Witnesses.addressesOf(config));
    if (local.isEmpty()) {
      addresses.addAll(WitnessStatus.addressesIn(ClusterSnapshot.of(config)));
    }
    Table table;
    try (WitnessClient client = Witnesses.client(config.connectivity(), target.secret())) {
      var asked = new LinkedHashSet<>(addresses);
      asked.add(next.toString());
      var states = WitnessProcedures.statesOf(client, asked, config);
      if (states.get(next.toString()) == WitnessStatus.State.FOREIGN) {
        throw new Exit(Exit.BAD_INPUT, next + " is not empty: start it on an empty folder.");
      } else if (!old.equals(next)
          && addresses.containsAll(List.of(old.toString(), next.toString()))
          && states.get(old.toString()) == WitnessStatus.State.UP) {
        throw new Exit(
            Exit.BAD_INPUT,
            "the new witness must be empty, and " + next + " is another of the three.");
      } else if (old.equals(next) && states.get(next.toString()) == WitnessStatus.State.UP) {
        spec.commandLine().getOut().printf("%s is a witness already.%n", next);
        return Exit.HELD;
      }
      addresses.removeIf(it -> states.get(it) == WitnessStatus.State.FOREIGN);
      table =
          WitnessProcedures.run(
              client, new Replacement(addresses, old.toString(), next.toString()));
    }
    if (local.isPresent()) {
      local
          .get()
          .become(config.witnesses().stream().map(it -> it.equals(old) ? next : it).toList());
    }
    spec.commandLine().getOut().println(WitnessProcedures.announce(table, local.isPresent()));
    return Exit.HELD;
  }
}
