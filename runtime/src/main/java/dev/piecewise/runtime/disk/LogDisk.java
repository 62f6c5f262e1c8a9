package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One machine's view of the shared log. A read holds the index's monitor, which keeps the cleaner
 * from retiring the segment under it.
 */
record LogDisk(
    LogIndex index,
    GroupCommit log,
    Codec codec,
    Supplier<Encoder> encoders,
    Consumer<Object> synced)
    implements Disk {
  @Override
  public Object get(Bytes key) {
    synchronized (index) {
      ValueLocation valueLocation = index.get(key);
      return valueLocation == null ? null : codec.decode(valueLocation.read());
    }
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    synchronized (index) {
      return index.scan(from, to, limit).stream()
          .map(row -> new Row(row.key(), codec.decode(row.location().read())))
          .toList();
    }
  }

  @Override
  public void write(List<? extends Change> changes) {
    Encoder encoder = encoders.get();
    LogRecordFormat logRecordFormat = index.newEdits();
    for (Change change : changes) {
      switch (change) {
        case Put(Bytes key, Object value) -> {
          int length = encoder.encode(value);
          logRecordFormat.put(key, encoder.array(), length);
        }
        case Delete(Bytes key) -> logRecordFormat.delete(key);
        case DeleteRange(Bytes from, Bytes to) -> logRecordFormat.deleteRange(from, to);
      }
    }
    synchronized (index) {
      logRecordFormat.commit(log, index);
    }
  }

  @Override
  public void markSoleCopy() {
    log.recordEndAtNextSync();
  }

  @Override
  public void sync(Object reminder) {
    log.sync(() -> synced.accept(reminder));
  }
}
