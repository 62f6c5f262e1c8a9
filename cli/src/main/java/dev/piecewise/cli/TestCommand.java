package dev.piecewise.cli;

import dev.piecewise.store.admin.Exit;
import picocli.CommandLine.Command;

/** Only the help text: the launcher script starts the runner, which is a module of its own. */
@Command(name = "test", description = "Runs the tests, or those that are named.")
final class TestCommand implements Runnable {
  @Override
  public void run() {
    throw new Exit(Exit.BAD_INPUT, "run this verb through the ./piecewise script.");
  }
}
