package dev.piecewise.runtime.disk;

import static dev.piecewise.runtime.disk.WritePace.LEAST_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritePaceTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void theLimitStaysWellAboveWhatIsGivenAndFallsBackAfterwards(@TempDir Path folder)
      throws IOException {
    RocksStore.loadLibrary(folder);
    try (var pace = new WritePace()) {
      give(pace, 0, 2 << 20);
      assertThat(pace.limiter.getBytesPerSecond()).isEqualTo(LEAST_BYTES_PER_SECOND);
      give(pace, 30, 100 << 20);
      assertThat(pace.limiter.getBytesPerSecond()).isBetween(600L << 20, 1000L << 20);
      give(pace, 60, 2 << 20);
      assertThat(pace.limiter.getBytesPerSecond()).isEqualTo(LEAST_BYTES_PER_SECOND);
    }
  }

  private static void give(WritePace pace, int fromSecond, long bytesPerSecond) {
    for (int second = fromSecond; second < fromSecond + 30; second++) {
      pace.onGiven(bytesPerSecond, second * SECOND);
    }
  }
}
