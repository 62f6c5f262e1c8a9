package dev.piecewise.cli;

import dev.piecewise.store.admin.Exit;
import picocli.CommandLine.Command;

/** Only a line of help: the launcher script runs the simulator module itself. */
@Command(
    name = "simulate",
    description = "Runs a whole cluster in virtual time, with faults that a seed repeats.")
final class SimulateCommand implements Runnable {
  @Override
  public void run() {
    throw new Exit(Exit.BAD_INPUT, "run this verb through the ./piecewise script.");
  }
}
