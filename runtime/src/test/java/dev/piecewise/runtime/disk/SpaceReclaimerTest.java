package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReclaimerTest {
  private static final int ROW_BYTES = 10_000;
  private static final Bytes BEYOND_EVERY_KEY = Bytes.wrap(new byte[] {-1, -1});

  @TempDir Path folder;

  @Test
  void anErasedDiskGivesItsSpaceBackWithoutFurtherWrites() throws Exception {
    try (DiskStore store = StoreKind.ROCKS_DB.open(folder, Throwable::printStackTrace)) {
      Disk erased = fill(store.disk("erased", _ -> {}), 300);
      Disk kept = fill(store.disk("kept", _ -> {}), 30);
      store.awaitSync();
      assertThat(bytesInTables()).isGreaterThan(330L * ROW_BYTES);

      erased.write(List.of(new Disk.DeleteRange(Bytes.EMPTY, BEYOND_EVERY_KEY)));
      store.awaitSync();
      Instant deadline = Instant.now().plusSeconds(60);
      while (bytesInTables() > 60L * ROW_BYTES && Instant.now().isBefore(deadline)) {
        Thread.sleep(10);
      }
      assertThat(bytesInTables()).isLessThan(60L * ROW_BYTES);
      assertThat(kept.scan(Bytes.EMPTY, BEYOND_EVERY_KEY, 100)).hasSize(30);
    }
  }

  private static Disk fill(Disk disk, int rows) {
    var random = new Random(1);
    for (int row = 0; row < rows; row++) {
      var value = new byte[ROW_BYTES];
      random.nextBytes(value);
      disk.put(Bytes.ofLong(row), Bytes.wrap(value));
    }
    return disk;
  }

  private long bytesInTables() {
    return Arrays.stream(folder.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .mapToLong(file -> file.length())
        .sum();
  }
}
