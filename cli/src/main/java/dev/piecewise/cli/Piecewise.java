package dev.piecewise.cli;

import dev.piecewise.checker.plant.BadPatch;
import dev.piecewise.cli.audit.AuditCommand;
import dev.piecewise.cli.bench.BenchCommand;
import dev.piecewise.cli.bench.DemoCommand;
import dev.piecewise.cli.bugs.BugsCommand;
import dev.piecewise.cli.bugs.PlantCommand;
import dev.piecewise.cli.check.CheckCommand;
import dev.piecewise.cli.check.ReplayCommand;
import dev.piecewise.cli.conform.BenchRecordingCommand;
import dev.piecewise.cli.conform.ConformCommand;
import dev.piecewise.cli.view.ViewCommand;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.store.admin.AddCommand;
import dev.piecewise.store.admin.DownCommand;
import dev.piecewise.store.admin.DrainCommand;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.LocateCommand;
import dev.piecewise.store.admin.MoveCommand;
import dev.piecewise.store.admin.NodeCommand;
import dev.piecewise.store.admin.RecoverCommand;
import dev.piecewise.store.admin.RemoveCommand;
import dev.piecewise.store.admin.SplitCommand;
import dev.piecewise.store.admin.StartCommand;
import dev.piecewise.store.admin.StatusCommand;
import dev.piecewise.store.admin.UpCommand;
import dev.piecewise.store.server.node.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code piecewise} command. Each verb is a class of its own. */
@Command(
    name = "piecewise",
    description = "A compositional checker, and a commit service that is checked with it.",
    mixinStandardHelpOptions = true,
    version = "Piecewise 0.1.0",
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      TestCommand.class,
      FuzzCommand.class,
      CheckCommand.class,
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
      SplitCommand.class,
      MoveCommand.class,
      DrainCommand.class,
      RemoveCommand.class,
      RecoverCommand.class,
      AddCommand.class,
      BenchCommand.class,
      BenchIgniteCommand.class,
      AuditCommand.class,
      ConformCommand.class,
      BenchRecordingCommand.class,
    })
public final class Piecewise {
  private Piecewise() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  public static CommandLine commandLine() {
    return commandLine(new Piecewise());
  }

  /** Any command, with the flags and the exit codes that all verbs share. */
  public static CommandLine commandLine(Object command) {
    return new CommandLine(command)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Durations::parse)
        .setExecutionStrategy(
            parsed -> {
              // A root without a writer would later make one, and impose it on every verb.
              CommandLine root = parsed.commandSpec().commandLine();
              root.setOut(new WatchedOutput(root.getOut()));
              return new CommandLine.RunLast().execute(parsed);
            })
        .setParameterExceptionHandler(
            (mistake, arguments) -> {
              CommandLine verb = mistake.getCommandLine();
              if (arguments.length == 0) {
                verb.usage(verb.getErr());
                return Exit.BAD_INPUT;
              }
              return end(
                  verb,
                  List.of(arguments),
                  Exit.BAD_INPUT,
                  inPlainWords(mistake.getMessage()) + " (see --help).");
            })
        .setExecutionExceptionHandler(
            (failure, verb, parsed) -> {
              List<String> words = parsed.originalArgs();
              return switch (failure) {
                case Exit exit -> end(verb, words, exit.code(), exit.getMessage());
                case StartRefused _, BadPatch _ ->
                    end(verb, words, Exit.BAD_INPUT, failure.getMessage());
                case IOException _ -> end(verb, words, Exit.FAILED, failure + ".");
                default -> {
                  end(verb, words, Exit.FAILED, failure + ".");
                  throw failure;
                }
              };
            });
  }

  /** For two ways of saying one thing, picocli prints its whole grammar, twice. */
  private static String inPlainWords(String complaint) {
    return complaint.contains("expected only one match")
        ? "some of these flags are mutually exclusive"
        : complaint.replaceFirst("^Error: ", "");
  }

  /**
   * Under {@code --json}, a verb that has printed no document of its own gets one for its error.
   */
  private static int end(CommandLine verb, List<String> words, int code, String sentence) {
    verb.getErr().println("piecewise: " + sentence);
    boolean asksForJson = words.stream().anyMatch(word -> word.matches("--json(=(?i:true))?"));
    if (asksForJson && !(verb.getOut() instanceof WatchedOutput out && out.isUsed())) {
      var document =
          new TreeMap<String, Object>(Map.of("error", String.valueOf(sentence), "exit_code", code));
      if (verb.getCommand() instanceof CheckCommand) {
        // Scripts go straight to this list.
        document.put("checks", List.of());
      }
      verb.getOut().println(Json.write(document));
    }
    return code;
  }
}
