package dev.piecewise.simulator;

/**
 * What all nodes and links are like, until a fault changes one.
 *
 * @param linkMicros one way between two nodes
 * @param syncMicros how long the device takes over a sync of the log
 * @param syncGapMicros the least time between the starts of two such syncs
 * @param roundMicros between a node's turns, or 0 to pace them by its load as a real node does
 */
public record Hardware(
    Cores cores, long linkMicros, long syncMicros, long syncGapMicros, long roundMicros) {
  /** A sync of a table writes out all that it has in memory. */
  static final long TABLE_SYNC_MICROS = 100_000;

  /** What a node's one core spends on each kind of work, in microseconds. */
  public enum Cores {
    FREE(0, 0, 0, 0, 0, 0, 0, 0, 0, 0),

    /** A one-core virtual machine on a shared host. journal/simulator.md has their source. */
    SHARED(32, 24, 50, 150, 20, 3, 150, 0.15, 0.05, 0),

    /** The same among hundreds: a packet costs more, and a busy core is taken away more often. */
    CROWDED(80, 60, 50, 150, 20, 3, 150, 0.15, 0.01, 0.3);

    final double packet;
    final double ack;
    final double turn;
    final double wakeUp;
    final double step;
    final double message;
    final double sync;

    /** The deviation of the logarithm of the cores' speeds. */
    final double spread;

    /** The share of the time in which the host has taken the core away. */
    final double stolen;

    /** What is added to that for a core that is never idle. It goes with the square of the load. */
    final double stolenWhenFull;

    Cores(
        double packet,
        double ack,
        double turn,
        double wakeUp,
        double step,
        double message,
        double sync,
        double spread,
        double stolen,
        double stolenWhenFull) {
      this.packet = packet;
      this.ack = ack;
      this.turn = turn;
      this.wakeUp = wakeUp;
      this.step = step;
      this.message = message;
      this.sync = sync;
      this.spread = spread;
      this.stolen = stolen;
      this.stolenWhenFull = stolenWhenFull;
    }
  }
}
