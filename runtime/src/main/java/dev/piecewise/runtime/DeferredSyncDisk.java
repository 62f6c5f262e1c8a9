package dev.piecewise.runtime;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.util.List;

/** A machine's part of the shared log, whose syncs start only when its thread's turn ends. */
record DeferredSyncDisk(Disk disk, MachineInstance owner) implements Disk {
  @Override
  public Object get(Bytes key) {
    return disk.get(key);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    return disk.scan(from, to, limit);
  }

  @Override
  public void write(List<? extends Change> changes) {
    disk.write(changes);
  }

  @Override
  public void markSoleCopy() {
    disk.markSoleCopy();
  }

  @Override
  public void sync(Object reminder) {
    owner.runQueue.syncSharedLog(new LoopTask.Synced(owner, reminder));
  }
}
