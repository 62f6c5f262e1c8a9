package dev.piecewise.cli;

import dev.piecewise.store.admin.Exit;
import picocli.CommandLine.Command;

/** Only a line of help: the launcher script runs the mutants module itself. */
@Command(
    name = "mutants",
    description = "Runs the checks on random PIT mutants of the protocol classes.")
final class MutantsCommand implements Runnable {
  @Override
  public void run() {
    throw new Exit(Exit.BAD_INPUT, "run this verb through the ./piecewise script.");
  }
}
