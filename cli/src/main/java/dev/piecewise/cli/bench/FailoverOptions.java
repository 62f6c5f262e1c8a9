package dev.piecewise.cli.bench;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags of {@code bench} that measure stalls. */
final class FailoverOptions {
  /**
   * Measures what a fault costs clients, and gains no speed. It is off since it hurts the cluster
   * and spoils the steady figures. Turn it on after a change to failover or placement. See
   * journal/failover.md, and journal/speed.md for the stalls.
   */
  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "KIND",
      description =
          "Measures stalls, for as long as that takes: ${COMPLETION-CANDIDATES}. They strike the"
              + " hottest shard or its leader, or the busiest node that leads none.")
  List<BenchFault> blows = List.of();

  @Option(names = "--faults", paramLabel = "N", description = "How many of each kind.")
  int times = 10;

  @Option(
      names = "--away",
      paramLabel = "T",
      description = "How long a victim is dead, paused or cut off.",
      defaultValue = "3s")
  Duration away;

  @Option(
      names = "--rest",
      paramLabel = "T",
      description = "The calm before the first fault, and once all is as it was before each.",
      defaultValue = "3s")
  Duration rest;
}
