package dev.piecewise.simulator;

import dev.piecewise.checker.Event;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A computer, with all that outlives its process, and the faults that can strike it. */
public final class SimulatedNode {
  public final int id;
  public final NodeClock clock;
  public final Processor processor;

  final Simulation simulation;
  final SplittableRandom random;
  long pausedUntilMicros;
  long diskStalledUntilMicros;

  private final Consumer<NodeProcess> boot;
  private Storage storage;
  private int powerCycles;

  /** Null until the disk is copied. */
  private MemoryStorage olderDisk;

  /** Null while it is down. */
  private NodeProcess process;

  SimulatedNode(Simulation simulation, int id, Storage storage, Consumer<NodeProcess> boot) {
    this.simulation = simulation;
    this.id = id;
    this.storage = storage;
    this.boot = boot;
    random = simulation.newRandom();
    clock = new NodeClock(simulation);
    processor = new Processor(simulation.hardware.cores(), random.split());
  }

  public Storage storage() {
    return storage;
  }

  /** Empty while it is down. */
  public Optional<NodeProcess> process() {
    return Optional.ofNullable(process);
  }

  boolean runs(NodeProcess some) {
    return process == some;
  }

  public void start() {
    Require.that(process == null, "only a node that is down is started");
    simulation.note("node " + id + " starts");
    process = new NodeProcess(this);
    boot.accept(process);
  }

  /**
   * Cuts the power, so no peer is told. It stays down until it is started.
   *
   * @param crash what becomes of the disk. An older one is that of the last {@link #copyDisk}
   */
  public void crash(Crash crash) {
    powerCycles++;
    end(crash);
  }

  /** Ends the process alone. Its unsynced writes may still be lost, since it buffers them. */
  public void kill() {
    end(Crash.INTACT_DISK);
  }

  /** What the operating system keeps in memory lasts for as long as this stays the same. */
  public int powerCycles() {
    return powerCycles;
  }

  private void end(Crash crash) {
    Require.that(process != null, "only a node that is up crashes");
    process = null;
    pausedUntilMicros = 0;
    processor.dropWork(simulation.nowMicros());
    int lost = memory().tear(random);
    simulation.meter.count(simulation.meter.counts, "writes lost in crashes", lost);
    simulation.note("node " + id + " crashes: " + crash + ", " + lost + " writes lost");
    if (crash == Crash.EMPTY_DISK) {
      storage = memory().emptied();
    } else if (crash == Crash.OLDER_DISK) {
      Require.that(olderDisk != null, "a disk goes back only to a copy");
      storage = olderDisk.copy();
    }
    simulation.show(new Event.Crashed(id, crash));
  }

  /** Takes a snapshot of the volume. */
  public void copyDisk() {
    olderDisk = memory().copy();
  }

  private MemoryStorage memory() {
    Require.that(storage instanceof MemoryStorage, "only storage in memory has faults");
    return (MemoryStorage) storage;
  }

  /** It takes no step and answers no ping for so long. Its clocks go on. */
  public void pause(Duration time) {
    simulation.note("node " + id + " pauses for " + time.toMillis() + " ms");
    pausedUntilMicros = Math.max(pausedUntilMicros, endOf(time));
  }

  /** No sync ends for so long. */
  public void stallDisk(Duration time) {
    diskStalledUntilMicros = Math.max(diskStalledUntilMicros, endOf(time));
  }

  private long endOf(Duration time) {
    return simulation.nowMicros() + Simulation.microsOf(time);
  }
}
