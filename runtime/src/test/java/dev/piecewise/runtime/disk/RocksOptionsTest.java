package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;

class RocksOptionsTest {
  private static final int FAMILIES = 14;
  private static final int ROWS_PER_SAVE = 50;

  /** As on the ledger with saves 18 s apart, where a shard has doubled after so many. */
  private static final int SAVES_TO_DOUBLE = 20;

  private final Random random = new Random(1);

  @Test
  void familiesThatGrowAlikeAreMergedWholeAtDifferentTimes(@TempDir Path folder) throws Exception {
    RocksStore.loadLibrary(folder);
    var settings = new RocksStore.Settings(16 << 20, 256 << 20, Duration.ZERO, "test");
    try (var options = new RocksOptions(settings);
        var families = ColumnFamilies.open(folder, options, "test")) {
      var tables = new ArrayList<ColumnFamilyHandle>();
      for (int number = 0; number < FAMILIES; number++) {
        tables.add(families.findOrMake("table/" + number));
      }
      save(families, tables, SAVES_TO_DOUBLE * ROWS_PER_SAVE);
      var firstFiles = new ArrayList<>(filesOf(families));

      int mostAtOnce = 0;
      for (int saves = 0; saves < 3 * SAVES_TO_DOUBLE && !firstFiles.isEmpty(); saves++) {
        save(families, tables, ROWS_PER_SAVE);
        int before = firstFiles.size();
        firstFiles.retainAll(filesOf(families));
        mostAtOnce = Math.max(mostAtOnce, before - firstFiles.size());
      }
      assertThat(firstFiles).as("never merged").isEmpty();
      assertThat(mostAtOnce).isLessThanOrEqualTo(FAMILIES / 3);
    }
  }

  private void save(ColumnFamilies families, List<ColumnFamilyHandle> tables, int rows)
      throws RocksDBException {
    for (ColumnFamilyHandle table : tables) {
      for (int row = 0; row < rows; row++) {
        families.database.put(table, families.options.writing, noise(16), noise(500));
      }
      families.flush(List.of(table));
      // This waits for the merge that the flush has started.
      families.database.pauseBackgroundWork();
      families.database.continueBackgroundWork();
    }
  }

  private byte[] noise(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static List<String> filesOf(ColumnFamilies families) {
    return families.database.getLiveFilesMetaData().stream()
        .map(LiveFileMetaData::fileName)
        .toList();
  }
}
