package dev.piecewise.runtime.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Reads the keys that a family's table files put, also those that a later file deletes. */
final class TableFileKeys {
  private static final int KEYS_BETWEEN_RESTS = 256;

  private TableFileKeys() {}

  static List<SstFileMetaData> filesOf(RocksDB database, ColumnFamilyHandle family) {
    return database.getColumnFamilyMetaData(family).levels().stream()
        .flatMap(level -> level.files().stream())
        .toList();
  }

  /**
   * Adds the keys of the files that the family has now. Returns false if it was told to give up.
   *
   * @param skipped the {@linkplain SavedFilter#fingerprintOf fingerprints} of files to leave out
   */
  static boolean addTo(
      LayeredFilter filter,
      RocksDB database,
      ColumnFamilyHandle family,
      Set<Long> skipped,
      BooleanSupplier mayGoOn)
      throws RocksDBException {
    var readers = new ArrayList<SstFileReader>();
    try (var options =
            new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
        var reading = new ReadOptions()) {
      try {
        // A file that is open can still be read once a merge has replaced it.
        database.disableFileDeletions();
        try {
          for (SstFileMetaData table : filesOf(database, family)) {
            if (!skipped.contains(SavedFilter.fingerprintOf(table))) {
              readers.add(new SstFileReader(options));
              readers.getLast().open(RocksFiles.pathOf(table).toString());
            }
          }
        } finally {
          database.enableFileDeletions();
        }
        for (SstFileReader reader : readers) {
          try (SstFileReaderIterator rows = reader.newIterator(reading)) {
            if (!addTo(filter, rows, mayGoOn)) {
              return false;
            }
          }
          reader.close();
        }
        return true;
      } finally {
        readers.forEach(SstFileReader::close);
      }
    }
  }

  private static boolean addTo(
      LayeredFilter filter, SstFileReaderIterator rows, BooleanSupplier mayGoOn)
      throws RocksDBException {
    long count = 0;
    for (rows.seekToFirst(); rows.isValid(); rows.next()) {
      if (++count % KEYS_BETWEEN_RESTS == 0 && !mayGoOn.getAsBoolean()) {
        return false;
      }
      byte[] key = rows.key();
      filter.add(key, 0, key.length);
    }
    // Damage ends an iteration just as the last row does.
    rows.status();
    return true;
  }
}
