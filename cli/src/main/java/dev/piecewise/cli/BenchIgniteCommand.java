package dev.piecewise.cli;

import dev.piecewise.store.admin.Exit;
import picocli.CommandLine.Command;

/** Only a line of help: the launcher script builds and runs that module itself. */
@Command(name = "bench-ignite", description = "Runs the same ledger workload on Apache Ignite.")
final class BenchIgniteCommand implements Runnable {
  @Override
  public void run() {
    throw new Exit(Exit.BAD_INPUT, "run this verb through the ./piecewise script.");
  }
}
