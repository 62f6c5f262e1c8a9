package dev.piecewise.simulator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import java.util.List;

/** A machine's disk. Its syncs take virtual time, and its calls are metered apart from the step. */
public final class SimulatedDisk implements Disk {
  public static final String LOG_WRITE = "log write";

  private final Disk real;
  private final SimulatedMachine owner;
  private final NodeProcess process;
  private final Meter meter;
  private final boolean isLog;

  SimulatedDisk(NodeProcess process, SimulatedMachine owner, boolean isLog) {
    this.real = process.node.storage().disk(ownerOf(owner.self()), isLog);
    this.owner = owner;
    this.process = process;
    this.meter = process.simulation.meter;
    this.isLog = isLog;
  }

  /** The name of a machine's disk, by the address under its main interface. */
  public static String ownerOf(Ref<?> machine) {
    return machine.face().name() + "/" + machine.name();
  }

  @Override
  public Object get(Bytes key) {
    meter.begin();
    Object value = real.get(key);
    String ofTable = value == null ? "table read, absent" : "table read, found";
    meter.end(meter.disks, isLog ? "log read" : ofTable, 0);
    return value;
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    meter.begin();
    List<Row> rows = real.scan(from, to, limit);
    meter.end(meter.disks, "scan", 0);
    return rows;
  }

  @Override
  public void write(List<? extends Change> changes) {
    long bytes = isLog && meter.isTiming() ? encodedBytes(changes) : 0;
    meter.begin();
    real.write(changes);
    endWrite(changes.size(), bytes);
  }

  @Override
  public void write(List<? extends Change> changes, Change last) {
    long bytes =
        isLog && meter.isTiming() ? encodedBytes(changes) + encodedBytes(List.of(last)) : 0;
    meter.begin();
    real.write(changes, last);
    endWrite(changes.size() + 1, bytes);
  }

  private void endWrite(int rows, long bytes) {
    meter.end(meter.disks, isLog ? LOG_WRITE : "table write", bytes);
    meter.count(meter.counts, isLog ? "log rows" : "table rows", rows);
  }

  private long encodedBytes(List<? extends Change> changes) {
    meter.begin();
    long bytes = 0;
    for (Change change : changes) {
      if (change instanceof Put(Bytes key, Object value)) {
        bytes += key.length() + process.simulation.encoder.encode(value);
      }
    }
    meter.end(meter.harness, "weighing the log's rows", 0);
    return bytes;
  }

  @Override
  public List<Change> pack(List<Change> changes) {
    meter.begin();
    List<Change> packed = real.pack(changes);
    meter.end(meter.disks, "pack", 0);
    return packed;
  }

  @Override
  public void sync(Object reminder) {
    if (isLog) {
      process.syncs.afterLog(() -> owner.remind(reminder));
    } else {
      process.syncs.afterTable(ownerOf(owner.self()), () -> owner.remind(reminder));
    }
  }
}
