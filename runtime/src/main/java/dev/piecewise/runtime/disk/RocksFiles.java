package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/**
 * Verifies the files that RocksDB's rows depend on: {@code CURRENT}, the manifest that it names,
 * and the tables that the manifest lists. RocksDB's own way reads at full speed, cannot be stopped,
 * and leaves out the first two.
 */
final class RocksFiles {
  /** A copy of the last manifest whose end was cut off, as it was. */
  static final String TORN_MANIFEST = "torn-manifest";

  private static final int MANIFEST_BLOCK_BYTES = 32 << 10;
  private static final int SECTOR_BYTES = 512;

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
        cutOffTornEnd(folder);
        verifyManifest(folder, Files::newInputStream);
      }
    }
  }

  /**
   * A power cut may leave any sector of what was not synced blank. Nothing that was acknowledged
   * depends on records beyond the synced end, so the manifest ends at the first of them that is
   * torn so. If that was a compaction's, and synced after all, then RocksDB misses the files that
   * it replaced.
   */
  private static void cutOffTornEnd(Path folder) throws IOException {
    var syncedEnd = new SyncedEnd(folder);
    syncedEnd.read();
    Path manifest = currentManifest(folder, Files::newInputStream);
    try (var file = FileChannel.open(manifest, READ, WRITE)) {
      long end = syncedEnd.in(sequenceOf(manifest)).orElse(file.size());
      while (end < file.size()) {
        long blockAt = end / MANIFEST_BLOCK_BYTES * MANIFEST_BLOCK_BYTES;
        byte[] block = blockAt(blockAt, file);
        int good = mendUpToATear(block, (int) (end - blockAt), file, blockAt);
        end = blockAt + good;
        if (good < block.length) {
          if (hasBlankSector(block, good)) {
            Path copy = folder.resolve(TORN_MANIFEST);
            DurableFiles.force(Files.copy(manifest, copy, REPLACE_EXISTING));
            DurableFiles.force(folder);
            file.truncate(end).force(true);
          }
          return;
        }
      }
    } catch (NoSuchFileException e) {
      throw DamagedDisk.inTable(manifest + " is missing", e);
    } catch (IOException e) {
      throw BadSectors.naming(manifest, e);
    }
  }

  /** Returns where a block's good records end. One flipped bit is no tear, and is put right. */
  private static int mendUpToATear(byte[] block, int from, FileChannel file, long blockAt)
      throws IOException {
    int end = from;
    for (; end + RECORD_HEADER_BYTES <= block.length; end = endOfRecord(block, end)) {
      boolean isGood = isGoodRecord(block, end);
      if (!(isGood || mendOneBit(block, end)) || block[kindAt(end)] == 0) {
        return end;
      } else if (!isGood) {
        Channels.newOutputStream(file.position(blockAt + end))
            .write(block, end, endOfRecord(block, end) - end);
        file.force(false);
      }
    }
    return end + RECORD_HEADER_BYTES > MANIFEST_BLOCK_BYTES ? block.length : end;
  }

  /** Whether a sector that a record lies in has only zeros, from the record's start on. */
  private static boolean hasBlankSector(byte[] block, int start) {
    int end =
        start + RECORD_HEADER_BYTES > block.length
            ? block.length
            : Math.min(block.length, endOfRecord(block, start));
    for (int from = start, to; from < end; from = to) {
      to = Math.min(block.length, (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (IntStream.range(from, to).allMatch(at -> block[at] == 0)) {
        return true;
      }
    }
    return false;
  }

  private static byte[] blockAt(long position, FileChannel manifest) throws IOException {
    return Channels.newInputStream(manifest.position(position)).readNBytes(MANIFEST_BLOCK_BYTES);
  }

  /** Records that the whole records which the manifest now has are synced. */
  static void vouchForManifest(Path folder, SyncedEnd syncedEnd) throws IOException {
    Path manifest = currentManifest(folder, Files::newInputStream);
    try (var file = FileChannel.open(manifest)) {
      // A compaction may be adding a record, or have failed to.
      long lastBlock = file.size() / MANIFEST_BLOCK_BYTES * MANIFEST_BLOCK_BYTES;
      long end = lastBlock + endOfWholeRecords(blockAt(lastBlock, file));
      file.force(false);
      syncedEnd.renew(sequenceOf(manifest), end);
    } catch (NoSuchFileException e) {
      if (manifest.equals(currentManifest(folder, Files::newInputStream))) {
        throw DamagedDisk.inTable(manifest + " is missing", e);
      }
      vouchForManifest(folder, syncedEnd);
    }
  }

  private static long sequenceOf(Path manifest) {
    return Long.parseLong(manifest.getFileName().toString().replace("MANIFEST-", ""));
  }

  static void verify(RocksDB database, Path folder, Scrubber.Reader reader) throws IOException {
    verifyManifest(folder, reader);
    for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
      if (!isWhole(table, reader)
          && database.getLiveFilesMetaData().stream()
              .anyMatch(each -> each.fileName().equals(table.fileName()))) {
        throw DamagedDisk.inTable(pathOf(table) + " is missing or has changed", null);
      }
    }
  }

  static Path pathOf(SstFileMetaData table) {
    return Path.of(table.path(), table.fileName());
  }

  static boolean isWhole(LiveFileMetaData table, Scrubber.Reader reader) throws IOException {
    try (var bytes = new CheckedInputStream(reader.open(pathOf(table)), new CRC32C())) {
      bytes.transferTo(OutputStream.nullOutputStream());
      return (int) bytes.getChecksum().getValue() == ByteBuffer.wrap(table.fileChecksum()).getInt();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * Mends what it can of the two files that all machines share. {@code CURRENT} can only have named
   * the sole manifest, and a record's checksum tells which one of its bits has flipped.
   */
  static void mend(Path folder) throws IOException {
    List<Path> manifests;
    try (Stream<Path> files = Files.list(folder)) {
      manifests =
          files.filter(file -> file.getFileName().toString().matches("MANIFEST-\\d+")).toList();
    }
    if (manifests.size() == 1) {
      String line = manifests.getFirst().getFileName() + "\n";
      replace(folder.resolve("CURRENT"), line.getBytes(ISO_8859_1));
    }
    for (Path manifest : manifests) {
      byte[] bytes = Files.readAllBytes(manifest);
      boolean mended = false;
      for (int at = 0; at < bytes.length; at += MANIFEST_BLOCK_BYTES) {
        byte[] block =
            Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + MANIFEST_BLOCK_BYTES));
        while (mendOneBit(block, firstBadRecord(block))) {
          System.arraycopy(block, 0, bytes, at, block.length);
          mended = true;
        }
      }
      if (mended) {
        replace(manifest, bytes);
      }
    }
  }

  /** Returns false if the start is -1, or if no single bit makes the bad record there good. */
  private static boolean mendOneBit(byte[] block, int start) {
    int end = start < 0 ? start : Math.min(block.length, endOfRecord(block, start));
    for (int bit = start * Byte.SIZE; bit < end * Byte.SIZE; bit++) {
      byte mask = (byte) (1 << (bit % Byte.SIZE));
      block[bit / Byte.SIZE] ^= mask;
      if (isGoodRecord(block, start)) {
        return true;
      }
      block[bit / Byte.SIZE] ^= mask;
    }
    return false;
  }

  private static void replace(Path file, byte[] bytes) throws IOException {
    Path draft = file.resolveSibling("mended");
    DurableFiles.force(Files.write(draft, bytes));
    Files.move(draft, file, ATOMIC_MOVE);
    DurableFiles.force(file.getParent());
  }

  private static void verifyManifest(Path folder, Scrubber.Reader reader) throws IOException {
    // It is read first, since a store that is open goes on.
    var syncedEnd = new SyncedEnd(folder);
    syncedEnd.read();
    Path manifest = currentManifest(folder, reader);
    try (InputStream bytes = reader.open(manifest)) {
      byte[] block;
      long read = 0;
      long whole = 0;
      do {
        block = bytes.readNBytes(MANIFEST_BLOCK_BYTES);
        if (firstBadRecord(block) >= 0) {
          throw DamagedDisk.inTable(manifest + " has changed", null);
        }
        whole += whole == read ? endOfWholeRecords(block) : 0;
        read += block.length;
      } while (block.length == MANIFEST_BLOCK_BYTES);
      if (syncedEnd.isBeyond(sequenceOf(manifest), whole)) {
        throw DamagedDisk.inTable(manifest + " has lost its end", null);
      }
    } catch (NoSuchFileException e) {
      if (manifest.equals(currentManifest(folder, reader))) {
        throw DamagedDisk.inTable(manifest + " is missing", e);
      }
    } catch (IOException e) {
      throw BadSectors.naming(manifest, e);
    }
  }

  static Path currentManifest(Path folder, Scrubber.Reader reader) throws IOException {
    Path file = folder.resolve("CURRENT");
    try (InputStream bytes = reader.open(file)) {
      String line = new String(bytes.readNBytes(LONGEST_CURRENT_BYTES), ISO_8859_1);
      if (!line.matches("MANIFEST-\\d{1,18}\n")) {
        throw DamagedDisk.inTable(file + " has changed", null);
      }
      return folder.resolve(line.strip());
    } catch (NoSuchFileException e) {
      throw DamagedDisk.inTable(file + " is missing", e);
    } catch (IOException e) {
      throw BadSectors.naming(file, e);
    }
  }

  /** Where it begins in a block of the manifest, or -1. The last record may be cut off. */
  private static int firstBadRecord(byte[] block) {
    for (int start = 0;
        start + RECORD_HEADER_BYTES <= block.length;
        start = endOfRecord(block, start)) {
      if (!isGoodRecord(block, start)) {
        boolean cutOff =
            endOfRecord(block, start) > block.length
                && endOfRecord(block, start) <= MANIFEST_BLOCK_BYTES
                && !hasPrefixWith(checksumOfRecord(block, start), block, kindAt(start));
        return cutOff ? -1 : start;
      }
    }
    return -1;
  }

  /** Before the first that is cut off or blank. A full block's last few bytes are padding. */
  private static int endOfWholeRecords(byte[] block) {
    int end = 0;
    while (end + RECORD_HEADER_BYTES <= block.length
        && block[kindAt(end)] != 0
        && endOfRecord(block, end) <= block.length) {
      end = endOfRecord(block, end);
    }
    return end + RECORD_HEADER_BYTES > MANIFEST_BLOCK_BYTES ? block.length : end;
  }

  private static boolean isGoodRecord(byte[] block, int start) {
    int stored = checksumOfRecord(block, start);
    int end = endOfRecord(block, start);
    // Space that a power cut left unwritten reads as zeros.
    boolean blank = stored == 0 && end == start + RECORD_HEADER_BYTES && block[kindAt(start)] == 0;
    return blank
        || (end <= block.length && masked(Segment.checksum(block, kindAt(start), end)) == stored);
  }

  private static int checksumOfRecord(byte[] block, int start) {
    return ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).getInt(start);
  }

  private static int kindAt(int start) {
    return start + RECORD_HEADER_BYTES - 1;
  }

  private static int endOfRecord(byte[] block, int start) {
    short length =
        ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).getShort(start + Integer.BYTES);
    return start + RECORD_HEADER_BYTES + Short.toUnsignedInt(length);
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
