package dev.piecewise.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Times a process's syncs. One of the log is under way at a time, and serves all who wait. */
final class DiskSyncs {
  /** About as long as a real node waits before it says so. */
  private static final long HUNG_AFTER_MICROS = 3_000_000;

  private final NodeProcess process;
  private final SimulatedNode node;
  private final Simulation simulation;
  private final Hardware hardware;
  private final Queue<Runnable> ofTables = new ArrayDeque<>();
  private List<Runnable> waiting = new ArrayList<>();
  private boolean isUnderWay;
  private long lastBeganMicros = Long.MIN_VALUE / 2;

  DiskSyncs(NodeProcess process) {
    this.process = process;
    node = process.node;
    simulation = process.simulation;
    hardware = simulation.hardware;
  }

  void afterLog(Runnable action) {
    waiting.add(action);
  }

  void afterTable(String owner, Runnable action) {
    Runnable end = node.storage().syncTable(owner);
    // A pause may reorder what is due, but syncs end in the order they were asked.
    ofTables.add(
        () -> {
          end.run();
          process.post(action);
        });
    afterDevice(Hardware.TABLE_SYNC_MICROS, () -> ofTables.remove().run());
  }

  boolean isHung() {
    return isUnderWay && simulation.nowMicros() - lastBeganMicros > HUNG_AFTER_MICROS;
  }

  /** Begins a sync of the log, if anybody waits for one and the last has ended. */
  void begin() {
    if (!isUnderWay && !waiting.isEmpty()) {
      isUnderWay = true;
      long earliest = lastBeganMicros + hardware.syncGapMicros();
      lastBeganMicros = Math.max(earliest, simulation.nowMicros());
      process.at(earliest, () -> process.afterWork(process.cores.sync, this::write));
    }
  }

  private void write() {
    List<Runnable> served = waiting;
    waiting = new ArrayList<>();
    Runnable end = node.storage().syncLog();
    simulation.meter.count(simulation.meter.counts, "syncs", 1);
    afterDevice(
        hardware.syncMicros(),
        () -> {
          end.run();
          isUnderWay = false;
          served.forEach(process::post);
          begin();
        });
  }

  private void afterDevice(long micros, Runnable action) {
    process.at(
        simulation.nowMicros() + micros,
        () -> {
          long stalled = node.diskStalledUntilMicros - simulation.nowMicros();
          if (stalled > 0) {
            afterDevice(stalled, action);
          } else {
            action.run();
          }
        });
  }
}
