package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * An open RocksDB, with a column family for each machine that has stored something. So each
 * machine's rows are flushed and merged by themselves, in small jobs that need little spare disk.
 */
final class ColumnFamilies implements AutoCloseable {
  private static final String DEFAULT = new String(RocksDB.DEFAULT_COLUMN_FAMILY, UTF_8);

  /** The format's version is the name of an empty family, which the manifest's checksums cover. */
  private static final String FORMAT = "table format 2";

  /** Whose the database is, in the same way. */
  private static final String CLAIM = "claimed by ";

  final RocksDB database;
  final RocksOptions options;

  private final Map<String, ColumnFamilyHandle> byOwner = new ConcurrentHashMap<>();
  private final Set<String> expected = ConcurrentHashMap.newKeySet();

  /** Closes the options if it fails. */
  static ColumnFamilies open(Path folder, RocksOptions options, String claim) throws IOException {
    try {
      return new ColumnFamilies(folder, options, claim);
    } catch (RocksDBException e) {
      options.close();
      if (DiskFault.has(e, Status.Code.Corruption)) {
        throw RocksStore.failure(e);
      }
      // A file that it could not read is often reported as an invalid argument.
      throw new IOException(e.getMessage(), e);
    } catch (IOException | DamagedDisk e) {
      options.close();
      throw e;
    }
  }

  private ColumnFamilies(Path folder, RocksOptions options, String claim)
      throws RocksDBException, IOException {
    this.options = options;
    List<String> names = namesIn(folder);
    if (names.size() > 1 && !names.contains(FORMAT)) {
      throw new IOException(
          folder + " is not in " + FORMAT + ", the only one that this version reads");
    }
    for (String name : names) {
      if (name.startsWith(CLAIM)) {
        StoreOwnership.require(folder, name.substring(CLAIM.length()), claim);
      }
    }
    var handles = new ArrayList<ColumnFamilyHandle>();
    database =
        RocksDB.open(
            options.database,
            folder.toString(),
            names.stream().map(this::describe).toList(),
            handles);
    for (int i = 0; i < names.size(); i++) {
      byOwner.put(names.get(i), handles.get(i));
    }
    // Opening has begun a new manifest, whose torn end could not be told from damage.
    try (var syncedEnd = new SyncedEnd(folder)) {
      RocksFiles.vouchForManifest(folder, syncedEnd);
      findOrMake(FORMAT);
      findOrMake(CLAIM + claim);
    } catch (RocksDBException | IOException | DamagedDisk e) {
      database.close();
      throw e;
    }
  }

  private static List<String> namesIn(Path folder) throws RocksDBException {
    if (Files.notExists(folder.resolve("CURRENT"))) {
      return List.of(DEFAULT);
    }
    try (var plain = new Options()) {
      var names = new ArrayList<>(List.of(DEFAULT));
      for (byte[] name : RocksDB.listColumnFamilies(plain, folder.toString())) {
        names.add(new String(name, UTF_8));
      }
      return names.stream().distinct().toList();
    }
  }

  /** Null if the owner has never stored a row. */
  ColumnFamilyHandle find(String owner) {
    return byOwner.get(owner);
  }

  /** Making one takes several syncs. */
  ColumnFamilyHandle findOrMake(String owner) throws RocksDBException {
    if (find(owner) == null) {
      expect(owner);
      makeExpected();
    }
    return find(owner);
  }

  /** The owner will need a family, so it gets one along with the next that is made. */
  void expect(String owner) {
    expected.add(owner);
  }

  /** Each call to RocksDB writes, syncs and parses the options of all families. */
  private synchronized void makeExpected() throws RocksDBException {
    var owners = new ArrayList<>(expected);
    owners.forEach(expected::remove);
    owners.removeIf(byOwner::containsKey);
    if (!owners.isEmpty()) {
      var made = database.createColumnFamilies(owners.stream().map(this::describe).toList());
      for (int i = 0; i < owners.size(); i++) {
        byOwner.put(owners.get(i), made.get(i));
      }
    }
  }

  List<String> names() {
    return List.copyOf(byOwner.keySet());
  }

  List<ColumnFamilyHandle> all() {
    return List.copyOf(byOwner.values());
  }

  void flush(List<ColumnFamilyHandle> families) throws RocksDBException {
    if (!families.isEmpty()) {
      database.flush(options.flushing, families);
    }
  }

  private ColumnFamilyDescriptor describe(String owner) {
    return new ColumnFamilyDescriptor(owner.getBytes(UTF_8), options.familyOf(owner));
  }

  @Override
  public void close() {
    database.close();
  }
}
