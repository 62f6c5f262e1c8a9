package dev.piecewise.cli;

import dev.piecewise.store.admin.Exit;
import picocli.CommandLine.Command;

/** Only the help text: the launcher script runs the tests itself, through Maven. */
@Command(
    name = "test",
    description = "Builds from scratch and runs the whole test suite. Arguments go to Maven.")
final class TestCommand implements Runnable {
  @Override
  public void run() {
    throw new Exit(Exit.BAD_INPUT, "run this verb through the ./piecewise script.");
  }
}
