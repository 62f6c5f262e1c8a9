package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.codec.PackedChanges;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Packs a family's rows as they are stored, without decoding any. */
final class RangePacker {
  private static final int USUAL_ROW_BYTES = 256;

  private RangePacker() {}

  /**
   * As {@link Disk#readInBackground}.
   *
   * @param family null if there is none yet
   */
  static Disk.Range read(
      RocksDB database, ColumnFamilyHandle family, Bytes from, Bytes to, int bytes, Encoder encoder)
      throws RocksDBException {
    var packed = new PackedChanges.Builder(encoder);
    Bytes end = to;
    if (family != null) {
      try (var bound = new Slice(to.unwrap());
          var options = new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
          RocksIterator rows = database.newIterator(family, options)) {
        rows.seek(from.unwrap());
        pack(rows, Math.max(1, bytes), packed);
        // Damage ends an iteration just as the last row does.
        rows.status();
        end = rows.isValid() ? Bytes.wrap(rows.key()) : to;
      }
    }
    return new Disk.Range(from, end, packed.build(), packed.bytes());
  }

  private static void pack(RocksIterator rows, int bytes, PackedChanges.Builder packed) {
    byte[] key = new byte[USUAL_ROW_BYTES];
    byte[] value = new byte[USUAL_ROW_BYTES];
    for (; packed.bytes() < bytes && rows.isValid(); rows.next()) {
      int keyLength = rows.key(key);
      if (keyLength > key.length) {
        key = rows.key();
      }
      int valueLength = rows.value(value);
      if (valueLength > value.length) {
        value = rows.value();
      }
      packed.put(key, keyLength, value, valueLength);
    }
  }
}
