package dev.piecewise.store.admin;

import dev.piecewise.store.identity.link.LegacyWitnessFolder;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = {
      "Fills new witnesses from the witness folder of release 0.2.0, and retires that folder.",
      "Stop every node first, and start none before this has ended. If it is interrupted, run it"
          + " again. A local cluster needs only up."
    })
final class WitnessImportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "At the path at which the nodes saw it.")
  private Path folder;

  @Option(
      names = "--witnesses",
      paramLabel = "A,B,C",
      required = true,
      defaultValue = "${env:PIECEWISE_WITNESSES}",
      description = "The HOST:PORT of each empty witness. Default: PIECEWISE_WITNESSES.")
  private String given;

  @Mixin private SecretOption secretOption;
  @Mixin private TlsOptions tls;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Address> addresses = Exit.onBadInput(() -> WitnessesOption.parse(given));
    if (addresses.size() != 3 && !(addresses.size() == 1 && addresses.getFirst().isLoopback())) {
      throw new Exit(Exit.BAD_INPUT, WitnessesOption.THREE);
    }
    Connectivity own = tls.forClient();
    Exit.onBadInput(() -> Operators.tlsOf(own));
    try (WitnessClient client = Witnesses.client(own, secretOption.secret())) {
      var source = new WitnessImport(new LegacyWitnessFolder(folder.toAbsolutePath().normalize()));
      source.requireQuiet();
      Table table = source.into(client, addresses.stream().map(Address::toString).toList());
      spec.commandLine().getOut().println(WitnessProcedures.announce(table, false));
    }
    return Exit.HELD;
  }
}
