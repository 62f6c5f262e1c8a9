package dev.piecewise.runtime.disk;

import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Filter;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.WriteOptions;

/** How RocksDB is tuned: for point reads of small rows, in memory that does not grow with them. */
final class RocksOptions implements AutoCloseable {
  /**
   * The layout of RocksDB's table files. Its default rises with its releases, and an older RocksDB
   * cannot read a later layout, so raising this is a change of the data folder's format.
   */
  private static final int FORMAT_VERSION = 7;

  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int MEMTABLES = 3;
  private static final double MEMTABLE_FILTER_RATIO = 0.002;
  private static final int CACHE_SHARD_BITS = 3;

  /**
   * An open file keeps its whole filter and index in memory, 1.5 bytes for each row: at most about
   * a megabyte, and so a gigabyte in all. Beyond this many, files are opened as they are needed.
   */
  private static final int OPEN_FILES = 1_200;

  /** Small runs go on being merged beside a large job. */
  static final int MERGES_AT_ONCE = 2;

  private static final long FILE_BYTES = 12 << 20;

  /** Families that grow alike would all merge at once, if they did so at the same count of runs. */
  private static final int FEWEST_RUNS = 5;

  private static final int MOST_RUNS = 7;

  /** A family is merged whole once its newer runs are this large, as a share of its oldest. */
  private static final int MOST_STALE_PERCENT = 100;

  /** Files are written evenly and in small pieces, for the sake of the shared log's syncs. */
  private static final long WRITTEN_BYTES_PER_SECOND = 64 << 20;

  private static final long PACING_MICROS = 4_000;
  private static final long BYTES_PER_SYNC = 256 << 10;

  final DBOptions database;

  /** No insert hints: in a batch with a range deletion, they make concurrent writers lose rows. */
  final WriteOptions writing = new WriteOptions().setDisableWAL(true);

  /** Does not wait for compaction to catch up, or the logs could not be truncated meanwhile. */
  final FlushOptions flushing = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true);

  private final Cache cache;
  private final CompactionOptionsUniversal merging =
      new CompactionOptionsUniversal().setMaxSizeAmplificationPercent(MOST_STALE_PERCENT);
  private final Filter bloom = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final RateLimiter pace = new RateLimiter(WRITTEN_BYTES_PER_SECOND, PACING_MICROS);
  private final List<ColumnFamilyOptions> families;

  RocksOptions(RocksStore.Settings settings) {
    cache = new LRUCache(settings.blockCacheBytes(), CACHE_SHARD_BITS, false, 0);
    families =
        IntStream.rangeClosed(FEWEST_RUNS, MOST_RUNS)
            .mapToObj(runs -> family(runs, settings.memtableBytes() / 4))
            .toList();
    database =
        withFileChecksums()
            .setMaxBgErrorResumeCount(0)
            .setCreateIfMissing(true)
            .setMaxOpenFiles(OPEN_FILES)
            .setDbWriteBufferSize(settings.memtableBytes())
            // The other is a flush.
            .setMaxBackgroundJobs(MERGES_AT_ONCE + 1)
            // Spinning for another writer takes the core from a machine that could use it.
            .setEnableWriteThreadAdaptiveYield(false)
            .setAllowConcurrentMemtableWrite(false)
            // Or a read might be the last user of a merged file, and be left to delete it.
            .setAvoidUnnecessaryBlockingIO(true)
            .setRateLimiter(pace)
            .setBytesPerSync(BYTES_PER_SYNC)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(4 << 20)
            .setKeepLogFileNum(4);
  }

  /** Lets a database open although some of its files are bad, and keeps it from merging them. */
  RocksOptions forSalvage() {
    database.setParanoidChecks(false);
    families.forEach(family -> family.setDisableAutoCompactions(true));
    return this;
  }

  ColumnFamilyOptions familyOf(String owner) {
    return families.get(Math.floorMod(owner.hashCode(), families.size()));
  }

  private ColumnFamilyOptions family(int runs, long memtableBytes) {
    // Most reads are of ids that are not there, and ask a filter in every sorted run. Going
    // through the cache for a piece of each took a fifth of all the tables' time.
    var tables =
        new BlockBasedTableConfig()
            .setFormatVersion(FORMAT_VERSION)
            .setBlockCache(cache)
            .setFilterPolicy(bloom)
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    return new ColumnFamilyOptions()
        .setTableFormatConfig(tables)
        .setWriteBufferSize(memtableBytes)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_RATIO)
        .setTargetFileSizeBase(FILE_BYTES)
        .setMaxWriteBufferNumber(MEMTABLES)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        // Levelled compaction would rewrite a whole level for every few small files.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(merging)
        // Or every family that was founded on one day would be rewritten on another, each month.
        .setPeriodicCompactionSeconds(0)
        .setTtl(0)
        .setLevel0FileNumCompactionTrigger(runs);
  }

  /** The manifest then has a checksum of each whole file, for {@link RocksFiles} to verify. */
  private static DBOptions withFileChecksums() {
    var properties = new Properties();
    properties.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    return DBOptions.getDBOptionsFromProps(properties);
  }

  @Override
  public void close() {
    database.close();
    families.forEach(ColumnFamilyOptions::close);
    writing.close();
    flushing.close();
    pace.close();
    merging.close();
    bloom.close();
    cache.close();
  }
}
