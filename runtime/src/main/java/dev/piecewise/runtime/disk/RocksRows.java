package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.PackedChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/** One machine's rows in the node's RocksDB. Each write goes straight there, as one batch. */
final class RocksRows implements PackedChanges.Visitor {
  private static final Bytes LAST_LETTER = Bytes.wrap(new byte[] {(byte) 0xff});

  /** What the rows of all the machines share. */
  record Shared(Families families, Codec codec, Reclaimer reclaimer) {}

  private final Shared shared;
  private final ColumnFamilyHandle family;
  private final WriteBatch batch = new WriteBatch();
  private boolean erased;

  RocksRows(String owner, Shared shared) {
    this.shared = shared;
    try {
      family = shared.families.findOrMake(owner);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  ColumnFamilyHandle family() {
    return family;
  }

  Object get(Bytes key) {
    try {
      byte[] value = shared.families.database.get(family, key.unwrap());
      return value == null ? null : shared.codec.decode(value);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  List<Disk.Row> scan(Bytes from, Bytes to, int limit) {
    if (from.compareTo(to) >= 0 || limit == 0) {
      return List.of();
    }
    var rows = new ArrayList<Disk.Row>();
    try (var bound = new Slice(to.unwrap());
        var options = new ReadOptions();
        RocksIterator stored =
            shared.families.database.newIterator(family, options.setIterateUpperBound(bound))) {
      for (stored.seek(from.unwrap()); stored.isValid() && rows.size() < limit; stored.next()) {
        rows.add(new Disk.Row(Bytes.wrap(stored.key()), shared.codec.decode(stored.value())));
      }
      // Damage ends an iteration just as the last row does.
      stored.status();
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
    return Collections.unmodifiableList(rows);
  }

  /** All of them together are one write. */
  synchronized void write(PackedChanges... parts) {
    batch.clear();
    erased = false;
    for (PackedChanges part : parts) {
      part.visit(this);
    }
    try {
      shared.families.database.write(shared.families.options.writing, batch);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
    if (erased) {
      shared.reclaimer.erased(family);
    }
  }

  @Override
  public void row(byte[] bytes, int keyAt, int keyLength, int valueLength) {
    int valueAt = keyAt + keyLength;
    byte[] key = Arrays.copyOfRange(bytes, keyAt, valueAt);
    try {
      if (valueLength == 0) {
        batch.delete(family, key);
      } else {
        batch.put(family, key, Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength));
      }
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  @Override
  public void deleteRange(Bytes from, Bytes to) {
    try {
      if (from.compareTo(to) < 0) {
        erased |= from.length() == 0 && to.compareTo(LAST_LETTER) > 0;
        batch.deleteRange(family, from.unwrap(), to.unwrap());
      }
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }
}
