package dev.piecewise.simulator;

import dev.piecewise.machine.Disk;

/**
 * What a node keeps across restarts: one log that its machines share, and a table for each that has
 * one. The simulation times the syncs.
 */
public interface Storage {
  /** A machine's rows. Its {@code sync} is never called. */
  Disk disk(String owner, boolean isLog);

  /** Begins a sync of the log, and returns what ends it. */
  Runnable syncLog();

  /** The same for a table. */
  Runnable syncTable(String owner);
}
