package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.node.ChangeReport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** While a verb runs, another cluster with the same secret takes its cluster's addresses. */
@Timeout(300)
class AnotherClusterTest {
  @TempDir Path dir;

  @Test
  void itIsNeitherReadNorChanged() throws Exception {
    Path own = dir.resolve("own");
    Path other = dir.resolve("other");
    try (var cluster = TestCluster.start(own, 1, 1)) {
      ClusterSnapshot seen = LocalCluster.in(new ClusterFolder(own)).survey();
      cluster.killAll();
      Verb.run("up", "--dir", other, "--port", cluster.port(0), "--nodes=1", "--shards=1")
          .succeeds();

      var split = new ChangeSubmission(List.of("SPLIT", 0), cluster.secret());
      assertThat(split.put(seen, Duration.ofSeconds(3))).isEqualTo(ChangeReport.PENDING);
      assertThat(LocalCluster.in(new ClusterFolder(other)).status().shards()).hasSize(1);
      assertThatThrownBy(() -> cluster.connectAsOperator(0)).hasMessageContaining("this cluster");
    } finally {
      Verb.run("down", "--dir", other);
    }
  }
}
