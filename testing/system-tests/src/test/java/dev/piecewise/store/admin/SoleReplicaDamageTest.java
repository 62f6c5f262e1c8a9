package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one node, whose log has the only copy of each write. */
class SoleReplicaDamageTest {
  @Test
  void damageToTheLastConfirmedWriteStopsTheNodeFromStarting(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      try (var client = cluster.connect(0)) {
        assertThat(client.call("SET", "key", "precious")).isEqualTo(new Reply.Status("OK"));
      }
      cluster.kill(0);
      try (var files = Files.list(cluster.data(0).resolve("log"))) {
        Path newest =
            files
                .filter(it -> it.toString().endsWith(".log"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(newest);
        Arrays.fill(
            bytes, new String(bytes, ISO_8859_1).indexOf("precious"), bytes.length, (byte) 0);
        Files.write(newest, bytes);
      }

      cluster.run("start", 0).isRefused("no other node has a copy");
    }
  }
}
