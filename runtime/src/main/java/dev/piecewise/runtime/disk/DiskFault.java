package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.util.Optional;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells the failures that a disk caused, which a new start may cure, from those of a bug. */
public final class DiskFault {
  private DiskFault() {}

  /** The {@link DamagedDisk}, or the read, write or sync that failed, behind a failure. */
  public static Optional<Throwable> behind(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof RocksDBException rocks && has(rocks, Status.Code.Corruption)) {
        return Optional.of(DamagedDisk.inTable(rocks.getMessage(), rocks));
      }
      if (cause instanceof DamagedDisk
          || cause instanceof IOException
          || (cause instanceof RocksDBException rocks && isOfTheDisk(rocks))) {
        return Optional.of(cause);
      }
    }
    return Optional.empty();
  }

  /** Java has no name for the refusal of a compaction that lacks room. */
  private static boolean isOfTheDisk(RocksDBException failure) {
    return has(failure, Status.Code.IOError) || has(failure, Status.Code.Undefined);
  }

  static boolean has(RocksDBException failure, Status.Code code) {
    return failure.getStatus() != null && failure.getStatus().getCode() == code;
  }
}
