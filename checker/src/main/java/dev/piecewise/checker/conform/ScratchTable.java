package dev.piecewise.checker.conform;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** An ordered map of bytes on disk, which need not outlive the process. */
final class ScratchTable implements AutoCloseable {
  private static final long MEMTABLE_BYTES = 32 << 20;

  /** Indexes and filters are in the cache too, so that memory does not grow with the table. */
  private static final long CACHE_BYTES = 32 << 20;

  static {
    RocksDB.loadLibrary();
  }

  /** A null value deletes. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Row(byte[] key, byte[] value) {}

  private final Cache cache = new LRUCache(CACHE_BYTES, 0);
  private final Filter filter = new BloomFilter(10);
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final Options options;
  private final RocksDB db;

  ScratchTable(Path folder) {
    options =
        new Options()
            .setCreateIfMissing(true)
            .setAvoidFlushDuringShutdown(true)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxBackgroundJobs(Runtime.getRuntime().availableProcessors())
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setFilterPolicy(filter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setCacheIndexAndFilterBlocks(true));
    try {
      db = RocksDB.open(options, folder.toString());
    } catch (RocksDBException failure) {
      throw failed(failure);
    }
  }

  byte[] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException failure) {
      throw failed(failure);
    }
  }

  /** The least key at or above this one, or null. */
  byte[] ceiling(byte[] key) {
    try (RocksIterator rows = db.newIterator()) {
      rows.seek(key);
      rows.status();
      return rows.isValid() ? rows.key() : null;
    } catch (RocksDBException failure) {
      throw failed(failure);
    }
  }

  /** Sorts the rows, since neighbours are much cheaper to insert. */
  void write(List<Row> rows) {
    rows.sort((one, other) -> Arrays.compareUnsigned(one.key(), other.key()));
    try (var batch = new WriteBatch()) {
      for (Row row : rows) {
        if (row.value() == null) {
          batch.delete(row.key());
        } else {
          batch.put(row.key(), row.value());
        }
      }
      db.write(unlogged, batch);
    } catch (RocksDBException failure) {
      throw failed(failure);
    }
  }

  private static ValidationInconclusive failed(RocksDBException failure) {
    return new ValidationInconclusive("the scratch folder cannot be used: " + failure.getMessage());
  }

  @Override
  public void close() {
    db.close();
    options.close();
    unlogged.close();
    filter.close();
    cache.close();
  }
}
