package dev.piecewise.runtime.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Properties;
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
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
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
  private static final int ANY_BLOCK_SIZE = 0;

  /** Beyond its limit, RocksDB opens a file again for each read that needs it. */
  private static final int LEAST_OPEN_FILES = 1_200;

  /** What a node needs with that many files, and all its clients and peers. */
  private static final int USUAL_DESCRIPTORS = 14_096;

  /** Small runs go on being merged beside a large job. */
  static final int MERGES_AT_ONCE = Integer.getInteger("merges.atOnce", 2);

  static final long FILE_BYTES = 64 << 20;

  private static final int FEWEST_RUNS = Integer.getInteger("merges.fewest", 8);
  private static final int MOST_RUNS = Integer.getInteger("merges.most", 14);
  private static final int LEAST_NEWER_PERCENT = 100;
  private static final int MOST_NEWER_PERCENT = Integer.getInteger("merges.percent", 200);
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  static final long BYTES_PER_SYNC = 256 << 10;

  final DBOptions database;
  final WritePace pace = new WritePace();

  /** No insert hints: in a batch with a range deletion, they make concurrent writers lose rows. */
  final WriteOptions writing = new WriteOptions().setDisableWAL(true);

  /** Does not wait for compaction to catch up, or the logs could not be truncated meanwhile. */
  final FlushOptions flushing = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true);

  private final Cache cache;
  private final long memtableBytes;
  private org.rocksdb.SstFileManager files;
  private final Filter bloom = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final java.util.Map<String, ColumnFamilyOptions> families = new java.util.HashMap<>();
  private boolean isMerging = true;

  RocksOptions(RocksStore.Settings settings) {
    cache =
        new HyperClockCache(settings.blockCacheBytes(), ANY_BLOCK_SIZE, CACHE_SHARD_BITS, false);
    memtableBytes = settings.memtableBytes() / 4;
    database =
        withFileChecksums()
            .setMaxBgErrorResumeCount(0)
            .setCreateIfMissing(true)
            .setMaxOpenFiles(openFilesWithin(descriptors()))
            .setDbWriteBufferSize(settings.memtableBytes())
            // The other is a flush.
            .setMaxBackgroundJobs(MERGES_AT_ONCE + 1)
            // Spinning for another writer takes the core from a machine that could use it.
            .setEnableWriteThreadAdaptiveYield(false)
            .setAllowConcurrentMemtableWrite(false)
            // Or a read might be the last user of a merged file, and be left to delete it.
            .setAvoidUnnecessaryBlockingIO(true)
            .setRateLimiter(pace.limiter)
            .setBytesPerSync(BYTES_PER_SYNC)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(4 << 20)
            .setKeepLogFileNum(4);
    long deleteMiB = Long.getLong("merges.deleteMiB", 0);
    if (deleteMiB > 0) {
      try {
        files =
            new org.rocksdb.SstFileManager(
                org.rocksdb.Env.getDefault(), null, deleteMiB << 20, 0.25, 2 << 20);
      } catch (org.rocksdb.RocksDBException e) {
        throw RocksStore.failure(e);
      }
      database.setSstFileManager(files);
    }
  }

  /** Lets a database open although some of its files are bad, and keeps it from merging them. */
  RocksOptions forSalvage() {
    database.setParanoidChecks(false);
    isMerging = false;
    return this;
  }

  synchronized ColumnFamilyOptions familyOf(String owner) {
    return families.computeIfAbsent(owner, _ -> family(families.size()));
  }

  private ColumnFamilyOptions family(int number) {
    int runs = FEWEST_RUNS + number % (MOST_RUNS - FEWEST_RUNS + 1);
    int percent =
        LEAST_NEWER_PERCENT
            + (int) (number * GOLDEN_RATIO % 1 * (MOST_NEWER_PERCENT - LEAST_NEWER_PERCENT));
    try (var merging = new CompactionOptionsUniversal().setMaxSizeAmplificationPercent(percent)) {
      return family(runs, merging);
    }
  }

  private ColumnFamilyOptions family(int runs, CompactionOptionsUniversal merging) {
    // Filters and indexes are in pieces, which the cache holds as they are needed.
    var tables =
        new BlockBasedTableConfig()
            .setFormatVersion(FORMAT_VERSION)
            .setBlockCache(cache)
            .setFilterPolicy(bloom)
            .setPartitionFilters(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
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
        .setDisableAutoCompactions(!isMerging)
        .setLevel0SlowdownWritesTrigger(runs + 14)
        .setLevel0StopWritesTrigger(runs + 30)
        .setLevel0FileNumCompactionTrigger(runs);
  }

  /** Tables may take half of the descriptors that nothing else needs. */
  static int openFilesWithin(long descriptors) {
    return Math.clamp((descriptors - USUAL_DESCRIPTORS) / 2, LEAST_OPEN_FILES, Integer.MAX_VALUE);
  }

  private static long descriptors() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : 0;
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
    families.values().forEach(ColumnFamilyOptions::close);
    writing.close();
    flushing.close();
    pace.close();
    bloom.close();
    cache.close();
  }
}
