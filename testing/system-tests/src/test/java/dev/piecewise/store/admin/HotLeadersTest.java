package dev.piecewise.store.admin;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two hot shards begin with one leader, on real processes. It takes half a minute to weigh them.
 */
@Tag("long")
class HotLeadersTest {
  private static final int CLIENTS = 16;

  @TempDir Path dir;

  @Test
  void theyGetALeaderEach() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 12)) {
      Status even = cluster.await("leads are even", it -> it.ledBy(0) == 4 && it.ledBy(1) == 4);
      List<Integer> hot =
          even.shards().stream()
              .filter(it -> Objects.equals(it.leader(), 0))
              .map(Status.Shard::id)
              .limit(2)
              .toList();
      var over = new AtomicBoolean();
      try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
        List<String> keys = hot.stream().map(shard -> keyOn(shard, even)).toList();
        IntStream.range(0, CLIENTS).forEach(_ -> clients.execute(() -> read(cluster, keys, over)));
        try {
          cluster.await("both are weighed", _ -> cluster.marks("shard weighed anew", 0, 1, 2) >= 2);
          cluster.await(
              "they are apart, and the third node leads most of the rest",
              it ->
                  it.allHealthy()
                      && hot.stream()
                              .map(shard -> it.shards().get(shard).leader())
                              .filter(node -> it.ledBy(node) <= 3)
                              .distinct()
                              .count()
                          == 2
                      && IntStream.range(0, 3).anyMatch(node -> it.ledBy(node) >= 7));
        } finally {
          over.set(true);
        }
      }
    }
  }

  private static String keyOn(int shard, Status status) {
    return IntStream.iterate(0, it -> it + 1)
        .mapToObj(it -> "key" + it)
        .filter(key -> status.ownerOf(Slots.of(Bytes.of(key))).id() == shard)
        .findFirst()
        .orElseThrow();
  }

  /** In turn, so that the shards are equally hot. */
  private static void read(TestCluster cluster, List<String> keys, AtomicBoolean over) {
    try (var client = cluster.connect(1)) {
      while (!over.get()) {
        for (String key : keys) {
          client.call("GET", key);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
