package dev.piecewise.runtime.disk;

import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Filter;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WriteOptions;

/** How RocksDB is tuned: for point reads of small rows, with ten bits of memory for each. */
final class RocksOptions implements AutoCloseable {
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int SORTED_RUNS = 8;
  private static final int MEMTABLES = 3;
  private static final int CACHE_SHARD_BITS = 3;

  final Options database;

  /** No insert hints: in a batch with a range deletion, they make concurrent writers lose rows. */
  final WriteOptions writing = new WriteOptions().setDisableWAL(true);

  /** Does not wait for compaction to catch up, or the logs could not be truncated meanwhile. */
  final FlushOptions flushing = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true);

  private final Cache cache;
  private final Filter bloom = new BloomFilter(BLOOM_BITS_PER_KEY);

  RocksOptions(RocksStore.Settings settings) {
    cache = new LRUCache(settings.cacheBytes(), CACHE_SHARD_BITS, false, 0.5);
    // Most reads are of ids that are not there, and ask a filter in every sorted run. So filters
    // stay whole and in memory. Indexes are charged to the cache, in pieces.
    var tables =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(bloom)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    database =
        withFileChecksums()
            .setMaxBgErrorResumeCount(0)
            .setCreateIfMissing(true)
            .setTableFormatConfig(tables)
            .setWriteBufferSize(settings.memtableBytes())
            .setMaxWriteBufferNumber(MEMTABLES)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
            // Syncs make many small files, and levelled compaction would rewrite a whole level for
            // every few of them.
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(SORTED_RUNS)
            // Small runs go on being merged while a large merge takes its time.
            .setMaxBackgroundJobs(3)
            // Spinning for another writer takes the core from a machine that could use it.
            .setEnableWriteThreadAdaptiveYield(false)
            // Writing files out gradually keeps them from stalling the shared log's syncs.
            .setBytesPerSync(1 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(4 << 20)
            .setKeepLogFileNum(4);
  }

  /** The manifest then has a checksum of each whole file, for {@link RocksFiles} to verify. */
  private static Options withFileChecksums() {
    var properties = new Properties();
    properties.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    try (var whole = DBOptions.getDBOptionsFromProps(properties);
        var family = new ColumnFamilyOptions()) {
      return new Options(whole, family);
    }
  }

  @Override
  public void close() {
    database.close();
    writing.close();
    flushing.close();
    bloom.close();
    cache.close();
  }
}
