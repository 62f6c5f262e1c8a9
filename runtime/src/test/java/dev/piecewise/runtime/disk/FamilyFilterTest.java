package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FamilyFilterTest {
  @TempDir Path folder;

  @Test
  void aFullFilterHasEveryKeyAndFewOthers() {
    var filter = new KeyFilter(100_000);
    LongStream.range(0, 100_000).forEach(it -> filter.add(key(it).unwrap(), 0, key(it).length()));

    assertThat(LongStream.range(0, 100_000).allMatch(it -> filter.mayContain(key(it)))).isTrue();
    assertThat(LongStream.range(100_000, 200_000).filter(it -> filter.mayContain(key(it))).count())
        .isLessThan(2_000);
  }

  /** So many that the filter is built, outgrown and built again, while rows are being spilled. */
  @Test
  void noKeyIsLostAmongReadsOfNewOnes() throws IOException {
    var random = new Random(1);
    var failures = new CopyOnWriteArrayList<Throwable>();
    var settings = new RocksStore.Settings(8 << 20, 2 << 20, Duration.ZERO, "test");
    int wrong = 0;
    try (var store =
        new RocksStore(folder, settings, Codec.of(List.of(), List.of()), failures::add)) {
      Disk disk = store.disk("owner", _ -> {});
      for (long number = 0; number < 200_000; number++) {
        wrong += disk.get(key(number)) == null ? 0 : 1;
        disk.put(key(number), number);
        Long earlier = random.nextLong(number + 1);
        wrong += earlier.equals(disk.get(key(earlier))) ? 0 : 1;
        if (number % 2_000 == 0) {
          disk.sync(number);
        }
      }
    }

    assertThat(wrong).isZero();
    assertThat(failures).isEmpty();
  }

  private static Bytes key(long number) {
    return Bytes.of("key:" + number);
  }
}
