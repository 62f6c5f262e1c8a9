package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One machine's rows in the node's RocksDB, behind a small write-back buffer. Rows that are written
 * again and again reach RocksDB once, and the rest reach it in key order, which is far cheaper.
 *
 * <p>The buffer is <em>spilled</em> whole, as one batch, and only between writes. So RocksDB always
 * holds a prefix of them.
 */
final class RocksRows {
  private static final int MAX_DIRTY_ROWS = 512;
  private static final int MAX_DIRTY_BYTES = 256 << 10;

  /** No value encodes to nothing. */
  private static final byte[] DELETED = new byte[0];

  private final RocksDB database;
  private final WriteOptions writing;
  private final Bytes prefix;
  private final Codec codec;
  private final Map<Bytes, byte[]> dirty = new HashMap<>();
  private long dirtyBytes;

  RocksRows(RocksDB database, WriteOptions writing, String owner, Codec codec) {
    this.database = database;
    this.writing = writing;
    // UTF-8 never uses this byte, so no prefix begins another.
    this.prefix = Bytes.of(owner).concat(Bytes.wrap(new byte[] {(byte) 0xff}));
    this.codec = codec;
  }

  synchronized Object get(Bytes key) {
    try {
      byte[] value = dirty.get(key);
      if (value == null) {
        value = database.get(prefixed(key));
      }
      return value == null || value.length == 0 ? null : codec.decode(value);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  synchronized List<Disk.Row> scan(Bytes from, Bytes to, int limit) {
    if (from.compareTo(to) >= 0 || limit == 0) {
      return List.of();
    }
    if (dirty.keySet().stream().anyMatch(key -> isWithin(key, from, to))) {
      spill();
    }
    var rows = new ArrayList<Disk.Row>();
    try (var bound = new Slice(prefixed(to));
        var options = new ReadOptions();
        RocksIterator each = database.newIterator(options.setIterateUpperBound(bound))) {
      for (each.seek(prefixed(from)); each.isValid(); each.next()) {
        byte[] key = each.key();
        Bytes ownKey = Bytes.wrap(Arrays.copyOfRange(key, prefix.length(), key.length));
        rows.add(new Disk.Row(ownKey, codec.decode(each.value())));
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

  synchronized void write(List<? extends Disk.Change> changes, Encoder encoder) {
    var ranges = new ArrayList<Disk.DeleteRange>();
    // Encoding may throw, and half a write must not stay behind for a later spill.
    var values = new ArrayList<byte[]>(changes.size());
    for (Disk.Change change : changes) {
      values.add(change instanceof Disk.Put put ? encoder.encodeToArray(put.value()) : DELETED);
    }
    for (int i = 0; i < changes.size(); i++) {
      switch (changes.get(i)) {
        case Disk.Put put -> hold(put.key(), values.get(i));
        case Disk.Delete delete -> hold(delete.key(), DELETED);
        case Disk.DeleteRange range when range.from().compareTo(range.to()) < 0 -> {
          dirty.keySet().removeIf(key -> isWithin(key, range.from(), range.to()));
          ranges.add(range);
        }
        case Disk.DeleteRange _ -> {}
      }
    }
    if (!ranges.isEmpty() || dirty.size() >= MAX_DIRTY_ROWS || dirtyBytes >= MAX_DIRTY_BYTES) {
      spill(ranges);
    }
  }

  synchronized void spill() {
    if (!dirty.isEmpty()) {
      spill(List.of());
    }
  }

  /** The ranges go first: any dirty row within them was written after them. */
  private void spill(List<Disk.DeleteRange> ranges) {
    var rows = new ArrayList<>(dirty.entrySet());
    rows.sort(Map.Entry.comparingByKey());
    try (var batch = new WriteBatch()) {
      for (Disk.DeleteRange range : ranges) {
        batch.deleteRange(prefixed(range.from()), prefixed(range.to()));
      }
      for (Map.Entry<Bytes, byte[]> row : rows) {
        if (row.getValue().length == 0) {
          batch.delete(prefixed(row.getKey()));
        } else {
          batch.put(prefixed(row.getKey()), row.getValue());
        }
      }
      database.write(writing, batch);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
    dirty.clear();
    dirtyBytes = 0;
  }

  private void hold(Bytes key, byte[] value) {
    byte[] replaced = dirty.put(key, value);
    dirtyBytes += value.length + (replaced == null ? key.length() : -replaced.length);
  }

  private byte[] prefixed(Bytes key) {
    return prefix.concat(key).unwrap();
  }

  private static boolean isWithin(Bytes key, Bytes from, Bytes to) {
    return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
  }
}
