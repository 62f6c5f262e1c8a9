package dev.piecewise.steps;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.util.List;

/** A machine's real disk, whose calls are charged apart from the step that makes them. */
final class MeteredDisk implements Disk {
  static final String LOG_WRITE = "log write";

  private final Disk real;
  private final VirtualMachine owner;
  private final VirtualNode node;
  private final VirtualCluster cluster;
  private final Meter meter;
  private final boolean isLog;

  MeteredDisk(Disk real, VirtualMachine owner, VirtualNode node, boolean isLog) {
    this.real = real;
    this.owner = owner;
    this.node = node;
    this.cluster = node.cluster;
    this.meter = cluster.meter;
    this.isLog = isLog;
  }

  @Override
  public Object get(Bytes key) {
    meter.begin();
    Object value = real.get(key);
    String ofTable = value == null ? "table read, absent" : "table read, found";
    meter.end(cluster.disks, isLog ? "log read" : ofTable, 0);
    return value;
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    meter.begin();
    List<Row> rows = real.scan(from, to, limit);
    meter.end(cluster.disks, "scan", 0);
    return rows;
  }

  @Override
  public void write(List<? extends Change> changes) {
    long bytes = isLog && meter.on ? encodedBytes(changes) : 0;
    meter.begin();
    real.write(changes);
    endWrite(changes.size(), bytes);
  }

  @Override
  public void write(List<? extends Change> changes, Change last) {
    long bytes = isLog && meter.on ? encodedBytes(changes) + encodedBytes(List.of(last)) : 0;
    meter.begin();
    real.write(changes, last);
    endWrite(changes.size() + 1, bytes);
  }

  private void endWrite(int rows, long bytes) {
    meter.end(cluster.disks, isLog ? LOG_WRITE : "table write", bytes);
    meter.count(cluster.counts, isLog ? "log rows" : "table rows", rows);
  }

  private long encodedBytes(List<? extends Change> changes) {
    meter.begin();
    long bytes = 0;
    for (Change change : changes) {
      if (change instanceof Put(Bytes key, Object value)) {
        bytes += key.length() + cluster.encoder.encode(value);
      }
    }
    meter.end(cluster.harness, "weighing the log's rows", 0);
    return bytes;
  }

  @Override
  public List<Change> pack(List<Change> changes) {
    meter.begin();
    List<Change> packed = real.pack(changes);
    meter.end(cluster.disks, "pack", 0);
    return packed;
  }

  @Override
  public void sync(Object reminder) {
    if (isLog) {
      node.afterSync(() -> owner.remind(reminder));
    } else {
      real.sync(reminder);
    }
  }
}
