package dev.piecewise.store.server.node;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.runtime.StartRefused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatestFoundingTest {
  private static final ClusterIdentity FIRST = new ClusterIdentity("a".repeat(16), 60);
  private static final ClusterIdentity SECOND = new ClusterIdentity("b".repeat(16), 60);

  @TempDir Path dir;

  @Test
  void theSecondPlaceServesIfTheFirstCannotBeWritten() throws IOException {
    Path unwritable = Files.createFile(dir.resolve("file")).resolve("founding");
    Path fallback = dir.resolve("state/piecewise/founding");
    var latest = new LatestFounding(List.of(unwritable, fallback));

    latest.store(FIRST);
    latest.store(SECOND);

    assertThatNoException().isThrownBy(() -> latest.require(SECOND, dir));
    assertThatThrownBy(() -> latest.require(FIRST, dir))
        .isInstanceOf(StartRefused.class)
        .hasMessageContaining("delete " + fallback);
  }

  @Test
  void aDamagedFileRefusesNoFolder() throws IOException {
    var latest = new LatestFounding(List.of(Files.write(dir.resolve("founding"), new byte[16])));

    assertThatNoException().isThrownBy(() -> latest.require(FIRST, dir));
  }
}
