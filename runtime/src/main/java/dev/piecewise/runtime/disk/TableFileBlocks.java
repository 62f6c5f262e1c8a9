package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/**
 * Verifies a table file that was written outside the database, by the checksums that its blocks got
 * in memory. RocksDB ingests a file without that, and sums it as it then is, so damage from before
 * would pass every start and scrub.
 */
final class TableFileBlocks {
  private TableFileBlocks() {}

  /** Options for one file, with a small cache of their own. */
  static RocksOptions newOptions() {
    return new RocksOptions(new RocksStore.Settings(1 << 20, 1 << 20, Duration.ZERO, ""));
  }

  /** Damage is no {@link DamagedDisk}, since no machine's disk depends on the file yet. */
  static void verify(Path file) throws IOException {
    try (var tuning = newOptions();
        var options = new Options(tuning.database, tuning.familyOf(""));
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw DiskFault.has(e, Status.Code.IOError)
          ? new IOException(e.getMessage(), e)
          : new IOException(
              "%s has changed since it was written, so its disk may be failing (%s)"
                  .formatted(file, e.getMessage()));
    }
  }
}
