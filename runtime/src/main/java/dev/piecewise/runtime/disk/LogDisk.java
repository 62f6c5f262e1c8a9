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
      Location location = index.get(key);
      return location == null ? null : codec.decode(location.read());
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
    Edits edits = index.newEdits();
    for (Change change : changes) {
      switch (change) {
        case Put(Bytes key, Object value) -> {
          int length = encoder.encode(value);
          edits.put(key, encoder.array(), length);
        }
        case Delete(Bytes key) -> edits.delete(key);
        case DeleteRange(Bytes from, Bytes to) -> edits.deleteRange(from, to);
      }
    }
    synchronized (index) {
      edits.commit(log, index);
    }
  }

  @Override
  public void sync(Object reminder) {
    log.sync(() -> synced.accept(reminder));
  }
}
