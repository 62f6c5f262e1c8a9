package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One machine's rows in the node's RocksDB. */
record RocksDisk(
    RocksDB database,
    WriteOptions writing,
    Bytes prefix,
    Codec codec,
    Supplier<Encoder> encoders,
    Consumer<Object> syncer)
    implements Disk {
  /** Ends with a byte that UTF-8 never uses, so no prefix begins another. */
  static Bytes prefixOf(String owner) {
    return Bytes.of(owner).concat(Bytes.wrap(new byte[] {(byte) 0xff}));
  }

  @Override
  public Object get(Bytes key) {
    try {
      byte[] value = database.get(prefixed(key));
      return value == null ? null : codec.decode(value);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    if (from.compareTo(to) >= 0 || limit == 0) {
      return List.of();
    }
    var rows = new ArrayList<Row>();
    try (var bound = new Slice(prefixed(to));
        var options = new ReadOptions();
        RocksIterator each = database.newIterator(options.setIterateUpperBound(bound))) {
      for (each.seek(prefixed(from)); each.isValid(); each.next()) {
        byte[] key = each.key();
        Bytes ownKey = Bytes.wrap(Arrays.copyOfRange(key, prefix.length(), key.length));
        rows.add(new Row(ownKey, codec.decode(each.value())));
        if (rows.size() >= limit) {
          break;
        }
      }
      // Damage ends an iteration just as the last row does.
      each.status();
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
    return Collections.unmodifiableList(rows);
  }

  @Override
  public void write(List<? extends Change> changes) {
    Encoder encoder = encoders.get();
    try (var batch = new WriteBatch()) {
      for (Change change : changes) {
        switch (change) {
          case Put(Bytes key, Object value) -> {
            int length = encoder.encode(value);
            batch.put(prefixed(key), Arrays.copyOf(encoder.array(), length));
          }
          case Delete(Bytes key) -> batch.delete(prefixed(key));
          case DeleteRange(Bytes from, Bytes to) -> {
            if (from.compareTo(to) < 0) {
              batch.deleteRange(prefixed(from), prefixed(to));
            }
          }
        }
      }
      database.write(writing, batch);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  @Override
  public void sync(Object reminder) {
    syncer.accept(reminder);
  }

  private byte[] prefixed(Bytes key) {
    return prefix.concat(key).unwrap();
  }
}
