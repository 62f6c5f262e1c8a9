package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BusyFolderTest {
  private static final String HOLDER =
      """
      void main(String[] args) throws Exception {
        try (var file = new java.io.RandomAccessFile(args[0], "rw")) {
          file.getChannel().lock();
          System.out.println();
          Thread.sleep(2_000);
        }
      }
      """;

  @TempDir Path dir;

  @Test
  void aRemovalIsRecordedOnceAnotherVerbHasEnded() throws Exception {
    var folder = new ClusterFolder(dir);
    var nodes = List.of(Ports.member(0, 7400, false), Ports.member(1, 7400, true));
    Folders.writeConfig(folder.configFile(), new ClusterConfig("books", 1, nodes, null));
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                Files.writeString(dir.resolve("Holder.java"), HOLDER).toString(),
                dir.resolve("lock").toString())
            .start();
    try {
      assertThat(other.getInputStream().read()).isNotNegative();

      LocalCluster.in(folder).recordRemoval(1);

      assertThat(LocalCluster.in(folder).config().ids()).containsExactly(0);
    } finally {
      other.destroyForcibly().waitFor();
    }
  }
}
