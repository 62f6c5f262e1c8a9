package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.PackedChanges;
import java.io.IOException;
import org.rocksdb.RocksDBException;

/**
 * Consecutive {@linkplain Disk#replace replacements} of a table's ranges, with no other write
 * between them. It has the transfer thread gather them in files. Its callers hold the table's
 * monitor.
 */
final class BulkLoad {
  interface Ingester {
    void ingest(IncomingFile file) throws RocksDBException, IOException;
  }

  private final String owner;
  private final RocksRows.Shared shared;
  private final TransferOrder transfers;
  private final Ingester ingester;

  /** Each replacement also puts this key, so a file needs only the last of those values. */
  private final Bytes lastKey;

  private PackedChanges last;
  private Bytes end;

  /** What the file that is being built has been given; -1 if there is none. */
  private long fileBytes = -1;

  /** The transfer thread's own. */
  private IncomingFile file;

  BulkLoad(
      String owner,
      RocksRows.Shared shared,
      TransferOrder transfers,
      Ingester ingester,
      Bytes from,
      Bytes lastKey) {
    this.owner = owner;
    this.shared = shared;
    this.transfers = transfers;
    this.ingester = ingester;
    this.lastKey = lastKey;
    end = from;
  }

  boolean isFollowedBy(Disk.Range range, Disk.Put put) {
    return range.from().equals(end) && put.key().equals(lastKey);
  }

  void add(PackedChanges rows, Bytes to, PackedChanges put) {
    if (fileBytes >= RocksOptions.FILE_BYTES) {
      endFile();
    }
    if (fileBytes < 0) {
      Bytes from = end;
      transfers.add(
          0, () -> file = new IncomingFile(shared.families(), owner, shared.folder(), from));
      fileBytes = 0;
    }
    transfers.add(rows.bytes().length, () -> file.add(rows, to));
    fileBytes += rows.bytes().length;
    end = to;
    last = put;
  }

  void endFile() {
    PackedChanges put = last;
    transfers.add(
        0,
        () -> {
          try (IncomingFile ended = file) {
            ended.finish(put);
            ingester.ingest(ended);
          }
        });
    fileBytes = -1;
  }
}
