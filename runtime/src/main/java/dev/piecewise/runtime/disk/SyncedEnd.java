package dev.piecewise.runtime.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * A file that says how far the log's segments, or RocksDB's manifests, were synced at least. Their
 * own end cannot tell: a last record that was damaged or cut off looks like one that a crash tore.
 * It costs a second sync, so the log renews it only for writes that have no other copy.
 *
 * <pre>
 * sequence(8) offset(8) checksum(4)
 * </pre>
 */
final class SyncedEnd implements AutoCloseable {
  static final String NAME = "synced-end";

  private static final int CHECKSUM_AT = 2 * Long.BYTES;
  private static final int BYTES = CHECKSUM_AT + Integer.BYTES;

  private final Path path;
  private long sequence = -1;
  private long offset;

  /** Null until it is first renewed. */
  private FileChannel file;

  SyncedEnd(Path folder) {
    path = folder.resolve(NAME);
  }

  /** A file that a crash tore says nothing. The block that it was to name is whole. */
  void read() throws IOException {
    if (Files.exists(path) && Files.size(path) == BYTES) {
      byte[] bytes = Files.readAllBytes(path);
      var fields = ByteBuffer.wrap(bytes);
      if (fields.getInt(CHECKSUM_AT) == checksum(bytes)) {
        sequence = fields.getLong();
        offset = fields.getLong();
      }
    }
  }

  /** Whether something was synced after the place up to which a file has been read. */
  boolean isBeyond(long ofFile, long end) {
    return sequence > ofFile || (sequence == ofFile && offset > end);
  }

  /** Empty unless that is the very file of which it speaks. */
  OptionalLong in(long ofFile) {
    return sequence == ofFile ? OptionalLong.of(offset) : OptionalLong.empty();
  }

  /** The file must be synced so far, or a torn record would pass for damage. */
  void renew(long ofFile, long end) throws IOException {
    var bytes = new byte[BYTES];
    var fields = ByteBuffer.wrap(bytes).putLong(ofFile).putLong(end);
    fields.putInt(checksum(bytes)).flip();
    if (file == null) {
      DurableFiles.replace(path, bytes);
      file = FileChannel.open(path, WRITE);
      return;
    }
    while (fields.hasRemaining()) {
      file.write(fields, fields.position());
    }
    file.force(false);
  }

  boolean isKnown() {
    return sequence >= 0;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private static int checksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, CHECKSUM_AT);
    return (int) checksum.getValue();
  }
}
