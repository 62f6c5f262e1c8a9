package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B490. */
class FullDiskAtStartTest {
  private static final int DISK_BYTES = 400 << 20;

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(ints = {0, 4 << 20})
  void theNodeComesUpOnceThereIsRoom(int bytesFree) throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      cluster.kill(1);
      String folder = cluster.data(1).toString();
      String options = "mode=700,size=" + DISK_BYTES;
      assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", options, "none", folder), "needs mount");
      try {
        Path filler = cluster.data(1).resolve("filler");
        Files.write(filler, new byte[DISK_BYTES - bytesFree]);

        var start = CompletableFuture.runAsync(() -> cluster.start(1));
        cluster.await(
            "it waits or has ended", _ -> start.isDone() || cluster.log(1).contains("has room"));
        Files.delete(filler);

        start.join();
        cluster.awaitHealthy();
      } finally {
        cluster.killAll();
        assertThat(succeeds("umount", "--lazy", folder)).isTrue();
      }
    }
  }

  private static boolean succeeds(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
  }
}
