package dev.piecewise.simulator.store;

import dev.piecewise.simulator.Hardware;
import picocli.CommandLine.Option;

/** A simulated cluster and its load. The defaults make a small one. */
public final class Scenario {
  @Option(names = "--nodes", description = "Nodes that hold shards.")
  public int nodes = 5;

  @Option(names = "--coordinators", description = "More nodes, which take all the clients.")
  public int coordinators;

  @Option(names = "--doors", description = "Clients use only the last so many nodes. 0 is all.")
  public int doors;

  @Option(names = "--shards", description = "Shards.")
  public int shards = 8;

  @Option(names = "--replicas", description = "Of each shard: 3 or 5.")
  public int replicas = 3;

  @Option(names = "--loops", description = "A node's coordinators.")
  public int loops = 1;

  @Option(names = "--connections", description = "Client connections in all.")
  public int connections = 16;

  @Option(names = "--accounts", description = "Stored accounts.")
  public int accounts = 1_000;

  @Option(names = "--rate", description = "Transfers a virtual second.")
  public int rate = 200;

  @Option(names = "--zipf", description = "The skew of the accounts.")
  public double zipf = 0.99;

  @Option(names = "--reads", description = "GETs for each transfer.")
  public double reads = 0.25;

  @Option(names = "--snapshots", description = "MGETs of two accounts for each transfer.")
  public double snapshots;

  @Option(names = "--aged", description = "Balances are as after so many seconds of this load.")
  public int agedSeconds = 60;

  @Option(names = "--resend", description = "Microseconds until a client resends. 0 is never.")
  public long resendMicros = 100_000;

  @Option(
      names = "--cores",
      description = "FREE; SHARED, as measured on 13 one-core machines; or CROWDED, as on 768.")
  public Hardware.Cores cores = Hardware.Cores.SHARED;

  @Option(
      names = "--round",
      description = "Microseconds between a node's turns. 0 paces them by its load.")
  public long roundMicros;

  @Option(names = "--link", description = "Microseconds from node to node.")
  public long linkMicros = 500;

  @Option(names = "--client-link", description = "Microseconds between a client and its node.")
  public long clientLinkMicros = 500;

  @Option(names = "--sync", description = "Microseconds for a sync of the log.")
  public long syncMicros = 600;

  @Option(names = "--sync-gap", description = "Least microseconds between the starts of syncs.")
  public long syncGapMicros;

  @Option(names = "--drift", description = "Each node's clocks gain or lose up to this share.")
  public double drift;

  @Option(names = "--seed", description = "Of the load, the timers and the faults.")
  public long seed = 1;

  /**
   * @throws IllegalArgumentException if it cannot be run
   */
  public void validate() {
    require(nodes >= 3 && shards >= 2, "It takes 3 nodes and 2 shards.");
    require(replicas == 3 || (replicas == 5 && nodes >= 5), "--replicas is 3, or 5 on 5 nodes.");
    require(accounts >= 100 && rate >= 1, "It takes 100 accounts and a rate.");
    require(connections >= 1 && loops >= 1, "It takes a connection and a loop.");
    require(coordinators >= 0 && doors >= 0, "A number of nodes cannot be negative.");
    require(doors <= nodes + coordinators, "There are fewer nodes than --doors.");
    require(reads >= 0 && snapshots >= 0 && agedSeconds >= 0, "The load cannot be negative.");
    require(
        (resendMicros | roundMicros | linkMicros | clientLinkMicros | syncMicros | syncGapMicros)
            >= 0,
        "A time cannot be negative.");
    require(drift >= 0 && drift < 1, "--drift is a share, such as 0.01.");
  }

  private static void require(boolean holds, String sentence) {
    if (!holds) {
      throw new IllegalArgumentException(sentence);
    }
  }

  Hardware hardware() {
    return new Hardware(cores, linkMicros, syncMicros, syncGapMicros, roundMicros);
  }
}
