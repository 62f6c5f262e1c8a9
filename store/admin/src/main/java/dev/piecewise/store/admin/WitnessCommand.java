package dev.piecewise.store.admin;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Unmatched;

@Command(
    name = "witness",
    description = {
      "Runs or changes the witnesses, which grant the nodes' leases and know disks that have gone"
          + " back.",
      "A cluster has three and needs any two. One that is all on loopback may have one."
    },
    subcommands = {
      WitnessRunCommand.class,
      WitnessReplaceCommand.class,
      WitnessResetCommand.class,
      WitnessImportCommand.class
    })
public final class WitnessCommand implements Runnable {
  /** For whoever names a witness as release 0.2.0 did. */
  static final String NO_FOLDER =
      "a witness is no longer a folder, and a cluster cannot do without. Start three with `witness"
          + " run`, and give the nodes --witnesses A,B,C. To upgrade a cluster, stop it and run"
          + " `witness import FOLDER`: see docs/versions.md.";

  @Spec private CommandSpec spec;
  @Unmatched private List<String> others;

  @Override
  public void run() {
    throw new Exit(
        Exit.BAD_INPUT,
        "say one of %s after witness%s"
            .formatted(
                String.join(", ", spec.subcommands().keySet()),
                others == null ? " (see --help)." : ": " + NO_FOLDER));
  }
}
