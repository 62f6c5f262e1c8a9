package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.FolderOwnership;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.StoreNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** B2015. A founding says which ids its backup had forgotten. No node is started. */
class ForgottenIdsTest {
  private static final long BOUND = 1_800_000_000_001L;

  /** Only its last slot has forgotten an id. */
  private record Backup() implements KeySource {
    @Override
    public String digest() {
      return "0123456789abcdef";
    }

    @Override
    public int parts() {
      return 1;
    }

    @Override
    public void read(int part, BiConsumer<Bytes, Bytes> taker) {
      taker.accept(Bytes.of("alice"), Bytes.of("1"));
    }

    @Override
    public long expiredBelowMillis(SlotRange slots) {
      return slots.last() == SlotRange.ALL.last() ? BOUND : Long.MIN_VALUE;
    }
  }

  @TempDir Path dir;

  @Test
  void aLocalRestoreWritesTheBoundIntoTheDescription() throws Exception {
    var shape = CommandLine.populateCommand(new ShapeOptions(), "--nodes=1", "--shards=2");
    var folder = new ClusterFolder(dir);
    LocalCluster.restore(folder, shape, new Backup());

    assertThat(Files.readString(dir.resolve("cluster.json")))
        .containsPattern("\"forgotten_below_millis\"\\s*:\\s*" + BOUND);
    assertThat(folder.config().orElseThrow().founding().forgottenBelowMillis()).isEqualTo(BOUND);
  }

  @Test
  void aFounderProposesIt() throws Exception {
    var member = NodeCommand.member("127.0.0.1:1,127.0.0.1:2", false);
    var config = new ClusterConfig("books", 2, List.of(member), null);
    Path data = dir.resolve("node");
    try (var loader = BulkLoader.pack(config, List.of(0), new Backup(), dir.resolve("scratch"))) {
      StoreNode.found(config, 0, data, Optional.of(loader));
    }

    assertThat(FolderOwnership.clusterOf(data, 0).orElseThrow()).endsWith("/forgotten-" + BOUND);
  }
}
