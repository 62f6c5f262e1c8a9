package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Goes through a range of RocksDB's rows, as the write-back tables in front of it change them. */
final class RocksScan {
  private final List<WriteBuffer> tables;
  private final List<WriteBuffer.Keys> pendingKeys;
  private final RocksIterator stored;

  /** Where the iterator stands, or null at its end. */
  private Bytes storedKey;

  private Bytes key;
  private byte[] value;

  /**
   * @param tables the newest first; it does no harm if RocksDB has some of them already
   * @param stored bounded by {@code to}; null if RocksDB has nothing
   */
  RocksScan(List<WriteBuffer> tables, RocksIterator stored, Bytes from, Bytes to)
      throws RocksDBException {
    this.tables = tables;
    this.stored = stored;
    pendingKeys = tables.stream().map(table -> table.keysWithin(from, to)).toList();
    if (stored != null) {
      stored.seek(from.unwrap());
      look();
    }
  }

  /** Moves to the next row, if there is one. */
  boolean next() throws RocksDBException {
    do {
      Bytes least = storedKey;
      for (WriteBuffer.Keys keys : pendingKeys) {
        Bytes candidate = keys.after(key);
        if (candidate != null && (least == null || candidate.compareTo(least) < 0)) {
          least = candidate;
        }
      }
      if (least == null) {
        return false;
      }
      key = least;
      value = null;
      for (int i = 0; i < tables.size() && value == null; i++) {
        value = tables.get(i).find(key);
      }
      if (key.equals(storedKey)) {
        value = value == null ? stored.value() : value;
        passStoredRow();
      }
    } while (value.length == 0);
    return true;
  }

  Bytes key() {
    return key;
  }

  byte[] value() {
    return value;
  }

  /** Within a deleted range it leaps: whatever has been written there since is in the tables. */
  private void passStoredRow() throws RocksDBException {
    for (int i = 0; value.length == 0 && i < tables.size(); i++) {
      for (WriteBuffer.Range range : tables.get(i).ranges()) {
        if (range.covers(key)) {
          stored.seek(range.to().unwrap());
          look();
          return;
        }
      }
    }
    stored.next();
    look();
  }

  private void look() throws RocksDBException {
    storedKey = stored.isValid() ? Bytes.wrap(stored.key()) : null;
    if (storedKey == null) {
      // Damage ends an iteration just as the last row does.
      stored.status();
    }
  }
}
