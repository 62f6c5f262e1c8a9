package dev.piecewise.checker.conform;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.SpillableMap;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Shelves on disk, for one thread. What was used lately stays in memory as objects: whenever enough
 * has come in, all that was not used since the time before is written out.
 */
final class SpillStore implements RecordingPartition.Storage, AutoCloseable {
  private static final int BYTES_PER_ITEM = 200;

  final ScratchTable table;

  private final long turnBytes;
  private final List<DiskBackedMap<?, ?>> shelves = new ArrayList<>();
  private final Kryo keys = ModelSerializer.forScratchKeys();
  private final Kryo values = ModelSerializer.forScratchValues();
  private final Output out = new Output(4096, -1);
  private long bytesIn;

  /** It keeps a small multiple of {@code turnBytes} in memory. */
  SpillStore(Path folder, long turnBytes) {
    table = new ScratchTable(folder);
    this.turnBytes = turnBytes;
  }

  @Override
  public <K extends Comparable<K>, V> SpillableMap<K, V> create() {
    var shelf = new DiskBackedMap<K, V>(this, shelves.size());
    shelves.add(shelf);
    return shelf;
  }

  void itemCameIn(int bytes) {
    bytesIn += BYTES_PER_ITEM + bytes;
  }

  /** Called between steps, when no model holds anything that it took from a shelf. */
  @Override
  public void tidy(int entryBytes) {
    bytesIn += entryBytes;
    if (bytesIn >= turnBytes) {
      bytesIn = 0;
      shelves.forEach(DiskBackedMap::turn);
    }
  }

  /** Keys that are {@link Bytes} keep their order. */
  byte[] rowKey(int shelf, Object key) {
    byte[] bytes = key instanceof Bytes plain ? plain.unwrap() : pickle(keys, key);
    return ByteBuffer.allocate(Integer.BYTES + bytes.length).putInt(shelf).put(bytes).array();
  }

  byte[] pickle(Object value) {
    return pickle(values, value);
  }

  private byte[] pickle(Kryo kryo, Object value) {
    out.reset();
    kryo.writeClassAndObject(out, value);
    return out.toBytes();
  }

  Object unpickle(byte[] bytes) {
    try {
      return values.readClassAndObject(new Input(bytes));
    } catch (KryoException failure) {
      Throwable cause = failure;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new ValidationInconclusive(
          "a value of its model cannot be read back from disk: " + cause);
    }
  }

  @Override
  public void close() {
    table.close();
  }
}
