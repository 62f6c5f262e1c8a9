package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The disks of many machines in one append-only stream, so that a node syncs one file however many
 * replicas it holds. Keys are indexed in memory. Writing never blocks, and reading a value blocks
 * only if it has left the page cache.
 *
 * <p>A failed write or sync is never retried, since the kernel may have dropped the pages.
 */
public final class SharedLog implements DiskStore {
  /**
   * @param segmentBytes a file takes no more blocks once it is this large
   * @param syncDelay added to every sync, for benchmarks
   * @param claim whose it is; a log with another claim is refused
   * @param compresses whether writes are compressed once a segment has filled. It takes RocksDB's
   *     library. Any log reads what was compressed
   * @param onSync is told the nanoseconds that each block took to write and sync
   */
  public record Settings(
      long segmentBytes,
      Duration syncDelay,
      String claim,
      boolean compresses,
      LongConsumer onSync) {
    public Settings(long segmentBytes, Duration syncDelay, String claim) {
      this(segmentBytes, syncDelay, claim, false, _ -> {});
    }
  }

  private final Codec codec;
  private final ThreadLocal<Encoder> encoders;
  private final Map<String, LogIndex> indexes = new ConcurrentHashMap<>();
  private final SegmentFiles segmentFiles;
  private final GroupCommit log;
  private final LogCleaner logCleaner;
  private final BackgroundThread writing;
  private final BackgroundThread cleaning;

  /**
   * Recovers what the folder holds, cutting off a torn tail.
   *
   * @throws DamagedDisk if anything before the tail is damaged
   */
  public SharedLog(Path folder, Settings settings, Codec codec, Consumer<Throwable> onFailure)
      throws IOException {
    this.codec = codec;
    encoders = ThreadLocal.withInitial(codec::newEncoder);
    segmentFiles = new SegmentFiles(folder, settings);
    try {
      segmentFiles.recover(
          (logBlock, bytes) -> LogRecordFormat.replay(logBlock, bytes, this::indexOf));
    } catch (IOException | RuntimeException e) {
      segmentFiles.close();
      throw e;
    }
    logCleaner = new LogCleaner(segmentFiles, indexes.values(), settings.segmentBytes());
    log = new GroupCommit(segmentFiles, settings.syncDelay(), settings.onSync(), logCleaner::nudge);
    writing = new BackgroundThread("log-writer", log::run, onFailure);
    cleaning = new BackgroundThread("log-cleaner", () -> logCleaner.run(log), onFailure);
  }

  private LogIndex indexOf(String owner) {
    return indexes.computeIfAbsent(owner, LogIndex::new);
  }

  @Override
  public Disk disk(String owner, Consumer<Object> synced) {
    return new LogDisk(indexOf(owner), log, codec, encoders::get, synced);
  }

  @Override
  public void sync(Runnable done) {
    log.sync(done);
  }

  /** From now on, the listener gets each block's stamp after its sync, before any waiter runs. */
  public void onBlockSynced(LongConsumer listener) {
    log.onBlockSynced(listener);
  }

  /**
   * Whether the log was opened as a process left it whose last sync had this stamp. It then has
   * every write that was reported as synced.
   */
  public boolean endedWith(long stamp) {
    return segmentFiles.endedWith(stamp);
  }

  @Override
  public boolean isCongested() {
    return log.isCongested();
  }

  @Override
  public void verify(Scrubber.Reader reader) throws IOException {
    segmentFiles.verify(reader);
  }

  @Override
  public void close() {
    logCleaner.finish();
    cleaning.joinOrInterruptAfter(writing);
    log.finish();
    writing.join();
    try {
      segmentFiles.close();
      if (!writing.hasFailed()) {
        segmentFiles.discardPreallocated();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
