package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;

/**
 * Opens a damaged {@link RocksStore} only to drop the column families that the damage is in. Each
 * table file belongs to one family, and each family to one machine.
 */
public final class TableSalvage implements AutoCloseable {
  private static final Pattern ANY_FILE = Pattern.compile("\\d\\.sst|MANIFEST-|CURRENT");

  private final Path folder;
  private final RocksOptions options;
  private final ColumnFamilies columnFamilies;

  /**
   * @throws DamagedDisk if the files that all families share cannot be mended
   */
  public TableSalvage(Path folder, RocksStore.Settings settings) throws IOException {
    this.folder = folder;
    RocksFiles.mend(folder);
    RocksFiles.verifyBeforeOpening(folder);
    RocksStore.loadLibrary(folder.toAbsolutePath());
    options = new RocksOptions(settings).forSalvage();
    columnFamilies = ColumnFamilies.open(folder, options, settings.claim());
  }

  /**
   * Reads every file, and returns the owners of those that have changed or that the report names.
   *
   * @throws DamagedDisk if nothing explains the report
   */
  public Set<String> findDamaged(String report) throws IOException {
    Set<String> owners = new TreeSet<>();
    ByteBuffer buffer = UncachedFile.newBuffer();
    for (LiveFileMetaData table : columnFamilies.database.getLiveFilesMetaData()) {
      if (!owners.contains(ownerOf(table))
          && (report.contains(table.fileName())
              || !RocksFiles.isWhole(table, file -> new UncachedFile(file, buffer, _ -> {})))) {
        owners.add(ownerOf(table));
      }
    }
    if (owners.isEmpty() && !ANY_FILE.matcher(report).find()) {
      throw DamagedDisk.inTable("no file explains that " + report, null);
    }
    return owners;
  }

  /** The table files that hold these owners' rows, as far as they exist. */
  public List<Path> filesOf(Set<String> owners) {
    return columnFamilies.database.getLiveFilesMetaData().stream()
        .filter(table -> owners.contains(ownerOf(table)))
        .map(RocksFiles::pathOf)
        .filter(Files::exists)
        .toList();
  }

  /** The file that says in which order the table files apply. */
  public Path manifest() throws IOException {
    return RocksFiles.currentManifest(folder, Files::newInputStream);
  }

  /** Each owner loses all of its rows in one durable step. */
  public void drop(Set<String> owners) throws IOException {
    try {
      for (String owner : owners) {
        Files.deleteIfExists(SavedFilter.pathOf(folder, columnFamilies.find(owner)));
        columnFamilies.database.dropColumnFamily(columnFamilies.find(owner));
      }
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static String ownerOf(LiveFileMetaData table) {
    return new String(table.columnFamilyName(), UTF_8);
  }

  @Override
  public void close() {
    columnFamilies.close();
    options.close();
  }
}
