package dev.piecewise.cli;

import dev.piecewise.store.admin.Exit;
import picocli.CommandLine.Command;

/** Only a line of help: the launcher script runs the simulator module itself. */
@Command(name = "steps", description = "Measures what a commit costs inside the machines.")
final class StepsCommand implements Runnable {
  @Override
  public void run() {
    throw new Exit(Exit.BAD_INPUT, "run this verb through the ./piecewise script.");
  }
}
