package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.codec.PackedChanges;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One machine's view of the node's RocksDB.
 *
 * @param flusher has a reminder delivered once the rows so far are flushed
 * @param reminders has one delivered now, from any thread
 */
record RocksDisk(
    RocksRows rows,
    Supplier<Encoder> encoders,
    Consumer<Object> flusher,
    Consumer<Object> reminders)
    implements Disk {
  @Override
  public Object get(Bytes key) {
    return rows.get(key);
  }

  @Override
  public boolean prefetch(List<Bytes> keys, Object reminder) {
    return rows.prefetch(keys, () -> reminders.accept(reminder));
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    return rows.scan(from, to, limit);
  }

  @Override
  public void write(List<? extends Change> changes) {
    rows.write(packed(changes));
  }

  @Override
  public void write(List<? extends Change> changes, Change last) {
    rows.write(packed(changes), packed(List.of(last)));
  }

  @Override
  public List<Change> pack(List<Change> changes) {
    return packed(changes);
  }

  private PackedChanges packed(List<? extends Change> changes) {
    return PackedChanges.of(changes, encoders.get());
  }

  @Override
  public void sync(Object reminder) {
    flusher.accept(reminder);
  }
}
