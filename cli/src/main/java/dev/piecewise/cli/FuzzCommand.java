package dev.piecewise.cli;

import dev.piecewise.store.admin.Exit;
import picocli.CommandLine.Command;

/** Only a line of help: the launcher script runs the fuzz module itself. */
@Command(name = "fuzz", description = "Fuzzes the parsers of the wire and the disk with Jazzer.")
final class FuzzCommand implements Runnable {
  @Override
  public void run() {
    throw new Exit(Exit.BAD_INPUT, "run this verb through the ./piecewise script.");
  }
}
