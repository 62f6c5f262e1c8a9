package dev.piecewise.store.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code piecewise} command of the archive, which has the product's subcommands only. */
@Command(
    name = "piecewise",
    description = "Runs and operates a Piecewise cluster. Begin with docs/operating.md.",
    mixinStandardHelpOptions = true,
    version = CommandLines.VERSION,
    scope = ScopeType.INHERIT,
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      StartCommand.class,
      NodeCommand.class,
      StatusCommand.class,
      LocateCommand.class,
      HotKeysCommand.class,
      SplitCommand.class,
      MoveCommand.class,
      DrainCommand.class,
      RemoveCommand.class,
      WitnessCommand.class,
      ResumeCommand.class,
      RecoverCommand.class,
      UpgradeCommand.class,
      AclCommand.class,
      GuardCommand.class,
      AddCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      ExportCommand.class,
      FeedCommand.class,
    })
public final class OperatorMain {
  OperatorMain() {}

  public static void main(String[] arguments) {
    System.exit(CommandLines.of(new OperatorMain()).execute(arguments));
  }
}
