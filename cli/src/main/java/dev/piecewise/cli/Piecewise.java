package dev.piecewise.cli;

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
      TestCommand.class,
    })
public final class Piecewise {
  private Piecewise() {}

  public static void main(String[] arguments) {
    var commandLine = new CommandLine(new Piecewise());
    commandLine.setExecutionExceptionHandler(
        (failure, command, _) -> {
          if (!(failure instanceof Exit exit)) {
            throw failure;
          }
          command.getErr().println("piecewise: " + exit.getMessage());
          return exit.code();
        });
    System.exit(commandLine.execute(arguments));
  }
}
