package dev.piecewise.steps;

import picocli.CommandLine.Option;

/** The simulated cluster and its load. */
final class Scenario {
  @Option(names = "--nodes", description = "Nodes that hold shards.")
  int nodes = 12;

  @Option(names = "--coordinators", description = "More nodes, which take all the clients.")
  int coordinators;

  @Option(names = "--shards", description = "Shards, of three replicas each.")
  int shards = 256;

  @Option(names = "--loops", description = "A node's event loops, each with a coordinator.")
  int loops = 1;

  @Option(names = "--connections", description = "Client connections in all.")
  int connections = 128;

  @Option(names = "--accounts", description = "Stored accounts.")
  int accounts = 1_000_000;

  @Option(names = "--rate", description = "Transfers a virtual second.")
  int rate = 40_000;

  @Option(names = "--zipf", description = "The skew of the accounts.")
  double zipf = 0.99;

  @Option(names = "--reads", description = "GETs for each transfer.")
  double reads = 0.25;

  @Option(names = "--snapshots", description = "MGETs of two accounts for each transfer.")
  double snapshots;

  @Option(names = "--aged", description = "Balances are as after so many seconds of this load.")
  int agedSeconds = 60;

  @Option(names = "--round", description = "Microseconds between a node's turns.")
  long roundMicros = 1000;

  @Option(names = "--link", description = "Microseconds from node to node.")
  long linkMicros = 100;

  @Option(names = "--sync", description = "Microseconds for a sync of the log.")
  long syncMicros = 1000;

  @Option(names = "--sync-gap", description = "Least microseconds between the starts of syncs.")
  long syncGapMicros = 2000;

  @Option(names = "--warm-up", description = "Transfers before any is measured.")
  int warmUp = 60_000;

  @Option(names = "--timed", description = "Transfers that are timed as a whole.")
  int timed = 60_000;

  @Option(names = "--metered", description = "Transfers whose steps are then timed one by one.")
  int metered = 20_000;

  @Option(names = "--seed", description = "Of the load and the timers.")
  long seed = 1;
}
