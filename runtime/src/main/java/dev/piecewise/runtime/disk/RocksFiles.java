package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;

/**
 * Verifies the files that RocksDB's rows depend on: {@code CURRENT}, the manifest that it names,
 * and the tables that the manifest lists. RocksDB's own way reads at full speed, cannot be stopped,
 * and leaves out the first two.
 */
final class RocksFiles {
  private static final int MANIFEST_BLOCK_BYTES = 32 << 10;

  /** A checksum (4), a length (2) and a kind (1). The checksum covers the kind and what follows. */
  private static final int RECORD_HEADER_BYTES = 7;

  private static final int LONGEST_CURRENT_BYTES = 64;

  private RocksFiles() {}

  /**
   * Left to itself, RocksDB takes a lost {@code CURRENT} for a new database, and some damage to its
   * manifest for a torn tail. Then it deletes the tables that it no longer knows.
   */
  static void verifyBeforeOpening(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      if (Files.exists(folder.resolve("CURRENT"))
          || files.anyMatch(file -> file.toString().endsWith(".sst"))) {
        verifyManifest(folder, Files::newInputStream);
      }
    }
  }

  static void verify(RocksDB database, Path folder, Scrubber.Reader reader) throws IOException {
    verifyManifest(folder, reader);
    for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
      verifyTable(
          Path.of(table.path(), table.fileName()),
          ByteBuffer.wrap(table.fileChecksum()).getInt(),
          reader,
          () ->
              database.getLiveFilesMetaData().stream()
                  .anyMatch(each -> each.fileName().equals(table.fileName())));
    }
  }

  private static void verifyTable(
      Path file, int checksum, Scrubber.Reader reader, BooleanSupplier isStillLive)
      throws IOException {
    try (var bytes = new CheckedInputStream(reader.open(file), new CRC32C())) {
      bytes.transferTo(OutputStream.nullOutputStream());
      if ((int) bytes.getChecksum().getValue() != checksum && isStillLive.getAsBoolean()) {
        throw DamagedDisk.inTable(file + " has changed", null);
      }
    } catch (NoSuchFileException e) {
      if (isStillLive.getAsBoolean()) {
        throw DamagedDisk.inTable(file + " is missing", e);
      }
    }
  }

  private static void verifyManifest(Path folder, Scrubber.Reader reader) throws IOException {
    Path manifest = currentManifest(folder, reader);
    try (InputStream bytes = reader.open(manifest)) {
      byte[] block;
      do {
        block = bytes.readNBytes(MANIFEST_BLOCK_BYTES);
        if (!isWhole(block)) {
          throw DamagedDisk.inTable(manifest + " has changed", null);
        }
      } while (block.length == MANIFEST_BLOCK_BYTES);
    } catch (NoSuchFileException e) {
      if (manifest.equals(currentManifest(folder, reader))) {
        throw DamagedDisk.inTable(manifest + " is missing", e);
      }
    }
  }

  private static Path currentManifest(Path folder, Scrubber.Reader reader) throws IOException {
    Path file = folder.resolve("CURRENT");
    try (InputStream bytes = reader.open(file)) {
      String line = new String(bytes.readNBytes(LONGEST_CURRENT_BYTES), ISO_8859_1);
      if (!line.matches("MANIFEST-\\d+\n")) {
        throw DamagedDisk.inTable(file + " has changed", null);
      }
      return folder.resolve(line.strip());
    } catch (NoSuchFileException e) {
      throw DamagedDisk.inTable(file + " is missing", e);
    }
  }

  /** Whether a block of the manifest holds only good records, of which the last may be cut off. */
  static boolean isWhole(byte[] block) {
    ByteBuffer records = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
    int start = 0;
    while (start + RECORD_HEADER_BYTES <= block.length) {
      int stored = records.getInt(start);
      int kindAt = start + RECORD_HEADER_BYTES - 1;
      int end = kindAt + 1 + Short.toUnsignedInt(records.getShort(start + Integer.BYTES));
      if (end > block.length) {
        return block.length < MANIFEST_BLOCK_BYTES && !hasPrefixWith(stored, block, kindAt);
      }
      // Space that a power cut left unwritten reads as zeros.
      boolean blank = stored == 0 && end == kindAt + 1 && block[kindAt] == 0;
      if (!blank && masked(Segment.checksum(block, kindAt, end)) != stored) {
        return false;
      }
      start = end;
    }
    return true;
  }

  /** A record that seems cut off is all there, under a damaged length, if its checksum fits. */
  private static boolean hasPrefixWith(int stored, byte[] block, int from) {
    var checksum = new CRC32C();
    for (int at = from; at < block.length; at++) {
      checksum.update(block[at]);
      if (masked((int) checksum.getValue()) == stored) {
        return true;
      }
    }
    return false;
  }

  /** As RocksDB stores its checksums. */
  private static int masked(int checksum) {
    return Integer.rotateRight(checksum, 15) + 0xa282ead8;
  }
}
