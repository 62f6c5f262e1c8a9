package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Encoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One machine's view of the node's RocksDB.
 *
 * @param flusher has a reminder delivered after the next flush
 */
record RocksDisk(RocksRows rows, Supplier<Encoder> encoders, Consumer<Object> flusher)
    implements Disk {
  @Override
  public Object get(Bytes key) {
    return rows.get(key);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    return rows.scan(from, to, limit);
  }

  @Override
  public void write(List<? extends Change> changes) {
    rows.write(changes, encoders.get());
  }

  @Override
  public void sync(Object reminder) {
    rows.seal();
    flusher.accept(reminder);
  }
}
