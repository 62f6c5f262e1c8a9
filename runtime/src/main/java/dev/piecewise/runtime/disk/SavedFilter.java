package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A family's filter as a file beside its tables. It says only that it has every key that is put in
 * certain table files. Those never change, so that is true whatever has become of the folder since.
 * It is not synced: if it is lost, torn or damaged, that costs a scan.
 *
 * <pre>
 * version(4) seed(8) count(4) fingerprints(8 each) count(4) layers checksum(4)
 * </pre>
 *
 * @param covered the {@linkplain #fingerprintOf fingerprints} of those table files
 */
record SavedFilter(long seed, Set<Long> covered, List<KeyFilter> layers) {
  /** It must change with {@link KeyHash} and {@link KeyFilter}. */
  private static final int VERSION = 1;

  private static final Logger log = LoggerFactory.getLogger(RocksStore.class);

  static Path pathOf(Path folder, ColumnFamilyHandle family) {
    return folder.resolve("filter-" + family.getID());
  }

  static long fingerprintOf(SstFileMetaData table) {
    byte[] facts =
        (table.fileName() + " " + table.size() + Arrays.toString(table.fileChecksum()))
            .getBytes(UTF_8);
    return KeyHash.of(VERSION, facts, 0, facts.length);
  }

  long bytes() {
    return layers.stream().mapToLong(KeyFilter::bytes).sum();
  }

  void write(Path path) {
    var checksum = new CRC32C();
    try (var file = Files.newOutputStream(path)) {
      var out =
          new DataOutputStream(new BufferedOutputStream(new CheckedOutputStream(file, checksum)));
      out.writeInt(VERSION);
      out.writeLong(seed);
      out.writeInt(covered.size());
      for (long fingerprint : covered) {
        out.writeLong(fingerprint);
      }
      out.writeInt(layers.size());
      for (KeyFilter layer : layers) {
        layer.writeTo(out);
      }
      out.flush();
      out.writeInt((int) checksum.getValue());
      out.flush();
    } catch (IOException e) {
      log.info("The next start will scan a table, since {} was not saved: {}", path, e.toString());
      var _ = path.toFile().delete();
    }
  }

  /** Empty unless the file is whole, and its layers take no more than so many bytes. */
  static Optional<SavedFilter> read(Path path, long mostBytes) {
    var checksum = new CRC32C();
    try (var file = Files.newInputStream(path)) {
      var in = new DataInputStream(new CheckedInputStream(new BufferedInputStream(file), checksum));
      if (in.readInt() != VERSION) {
        return Optional.empty();
      }
      long seed = in.readLong();
      var covered = new HashSet<Long>();
      for (int left = in.readInt(); left > 0; left--) {
        covered.add(in.readLong());
      }
      var layers = new ArrayList<KeyFilter>();
      long bytesLeft = Math.min(mostBytes, Files.size(path));
      for (int left = in.readInt(); left > 0; left--) {
        layers.add(KeyFilter.readFrom(in, bytesLeft));
        bytesLeft -= layers.getLast().bytes();
      }
      return (int) checksum.getValue() == in.readInt()
          ? Optional.of(new SavedFilter(seed, covered, List.copyOf(layers)))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
