package dev.piecewise.cli;

import dev.piecewise.checker.plant.BadPatch;
import dev.piecewise.cli.audit.AuditCommand;
import dev.piecewise.cli.bench.BenchCommand;
import dev.piecewise.cli.bench.DemoCommand;
import dev.piecewise.cli.bugs.BugsCommand;
import dev.piecewise.cli.bugs.PlantCommand;
import dev.piecewise.cli.check.CheckVerb;
import dev.piecewise.cli.check.ReplayCommand;
import dev.piecewise.cli.conform.BenchRecordingCommand;
import dev.piecewise.cli.conform.ConformCommand;
import dev.piecewise.cli.dist.DistCommand;
import dev.piecewise.cli.view.ViewCommand;
import dev.piecewise.store.admin.AclCommand;
import dev.piecewise.store.admin.AddCommand;
import dev.piecewise.store.admin.BackupCommand;
import dev.piecewise.store.admin.CommandLines;
import dev.piecewise.store.admin.DownCommand;
import dev.piecewise.store.admin.DrainCommand;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.ExportCommand;
import dev.piecewise.store.admin.FeedCommand;
import dev.piecewise.store.admin.GuardCommand;
import dev.piecewise.store.admin.HotKeysCommand;
import dev.piecewise.store.admin.LocateCommand;
import dev.piecewise.store.admin.MoveCommand;
import dev.piecewise.store.admin.NodeCommand;
import dev.piecewise.store.admin.RecoverCommand;
import dev.piecewise.store.admin.RemoveCommand;
import dev.piecewise.store.admin.RestoreCommand;
import dev.piecewise.store.admin.ResumeCommand;
import dev.piecewise.store.admin.SplitCommand;
import dev.piecewise.store.admin.StartCommand;
import dev.piecewise.store.admin.StatusCommand;
import dev.piecewise.store.admin.UpCommand;
import dev.piecewise.store.admin.UpgradeCommand;
import dev.piecewise.store.admin.WitnessCommand;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code piecewise} command. Each verb is a class of its own. */
@Command(
    name = "piecewise",
    description = "A compositional checker, and a commit service that is checked with it.",
    mixinStandardHelpOptions = true,
    version = CommandLines.VERSION,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      TestCommand.class,
      StepsCommand.class,
      SimulateCommand.class,
      FuzzCommand.class,
      CheckVerb.class,
      ReplayCommand.class,
      ViewCommand.class,
      BugsCommand.class,
      PlantCommand.class,
      MutantsCommand.class,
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
      DistCommand.class,
      BenchCommand.class,
      BenchIgniteCommand.class,
      AuditCommand.class,
      ConformCommand.class,
      BenchRecordingCommand.class,
    })
public final class Piecewise {
  private Piecewise() {}

  public static void main(String[] arguments) {
    // Other programs read its numbers, and operators paste the commands that it suggests.
    Locale.setDefault(Locale.ROOT);
    System.exit(commandLine().execute(arguments));
  }

  public static CommandLine commandLine() {
    return commandLine(new Piecewise());
  }

  /** Any command, for which a patch that cannot be planted is bad input too. */
  public static CommandLine commandLine(Object command) {
    CommandLine line = CommandLines.of(command);
    CommandLine.IExecutionExceptionHandler shared = line.getExecutionExceptionHandler();
    return line.setExecutionExceptionHandler(
        (failure, verb, parsed) ->
            shared.handleExecutionException(
                failure instanceof BadPatch
                    ? new Exit(Exit.BAD_INPUT, failure.getMessage())
                    : failure,
                verb,
                parsed));
  }
}
