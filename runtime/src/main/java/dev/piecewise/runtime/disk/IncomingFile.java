package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.PackedChanges;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/**
 * A table file that is built from consecutive ranges, and then replaces them in a family in one
 * step. Until then it is no part of the database, and a start deletes it.
 *
 * <p>RocksDB's Java side cannot put the deletion of a range into a file, so it has one for each of
 * the family's rows that the ranges lack. Nothing else may write to the family meanwhile.
 */
final class IncomingFile implements AutoCloseable {
  private static final String SUFFIX = ".incoming";

  private final ColumnFamilies families;
  private final ColumnFamilyHandle family;
  private final Path rowsPath;
  private final Path lastRowPath;
  private final Options options;
  private final EnvOptions environment =
      new EnvOptions().setBytesPerSync(RocksOptions.BYTES_PER_SYNC);
  private final ReadOptions reading = new ReadOptions().setFillCache(false);
  private final SstFileWriter writer;
  private final RocksIterator old;
  private final List<String> finished = new ArrayList<>();

  /** Where {@link #old} stands, or null at its end. */
  private byte[] oldKey;

  private boolean isEmpty = true;

  IncomingFile(ColumnFamilies families, String owner, Path folder, Bytes from)
      throws RocksDBException {
    this.families = families;
    family = families.findOrMake(owner);
    rowsPath = folder.resolve(family.getID() + "-rows" + SUFFIX);
    lastRowPath = folder.resolve(family.getID() + "-last" + SUFFIX);
    options = new Options(families.options.database, families.options.familyOf(owner));
    writer = new SstFileWriter(environment, options);
    writer.open(rowsPath.toString());
    old = families.database.newIterator(family, reading);
    old.seek(from.unwrap());
    look();
  }

  /** Deletes what a crash has left. */
  static void deleteAll(Path folder) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /** Takes all the rows from the end of the last range up to {@code to}. */
  void add(PackedChanges rows, Bytes to) throws RocksDBException {
    for (Stored row : storedRowsOf(rows)) {
      deleteOldRowsBelow(row.key());
      if (Arrays.equals(oldKey, row.key())) {
        passOldRow();
      }
      writer.put(row.key(), row.value());
      isEmpty = false;
    }
    deleteOldRowsBelow(to.unwrap());
  }

  /**
   * Makes it durable, with one more row that lies beyond the ranges. That has a file to itself, or
   * each file of a long copy would overlap the next, and RocksDB would merge them all.
   */
  void finish(PackedChanges last) throws RocksDBException {
    if (!isEmpty) {
      writer.finish();
      finished.add(rowsPath.toString());
    }
    try (var single = new SstFileWriter(environment, options)) {
      Stored row = storedRowsOf(last).getFirst();
      single.open(lastRowPath.toString());
      single.put(row.key(), row.value());
      single.finish();
      finished.add(lastRowPath.toString());
    }
  }

  /** It rests on the disk from its first block on, so this comes as late as can be. */
  void verify() throws IOException {
    for (String file : finished) {
      TableFileBlocks.verify(Path.of(file));
    }
  }

  void ingest() throws RocksDBException {
    try (var moving = new IngestExternalFileOptions().setMoveFiles(true)) {
      families.database.ingestExternalFile(family, finished, moving);
    }
  }

  private void deleteOldRowsBelow(byte[] key) throws RocksDBException {
    while (oldKey != null && Arrays.compareUnsigned(oldKey, key) < 0) {
      writer.delete(oldKey);
      isEmpty = false;
      passOldRow();
    }
  }

  private void passOldRow() throws RocksDBException {
    old.next();
    look();
  }

  private void look() throws RocksDBException {
    oldKey = old.isValid() ? old.key() : null;
    if (oldKey == null) {
      // Damage ends an iteration just as the last row does.
      old.status();
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Stored(byte[] key, byte[] value) {}

  private static List<Stored> storedRowsOf(PackedChanges puts) {
    var rows = new ArrayList<Stored>(puts.size());
    puts.visit(
        new PackedChanges.Visitor() {
          @Override
          public void row(byte[] bytes, int keyAt, int keyLength, int valueLength) {
            if (valueLength == 0) {
              throw new IllegalArgumentException("a range's rows include a deletion");
            }
            int valueAt = keyAt + keyLength;
            rows.add(
                new Stored(
                    Arrays.copyOfRange(bytes, keyAt, valueAt),
                    Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength)));
          }

          @Override
          public void deleteRange(Bytes from, Bytes to) {
            throw new IllegalArgumentException("a range's rows include a deletion");
          }
        });
    return rows;
  }

  @Override
  public void close() throws IOException {
    old.close();
    writer.close();
    reading.close();
    environment.close();
    options.close();
    Files.deleteIfExists(rowsPath);
    Files.deleteIfExists(lastRowPath);
  }
}
