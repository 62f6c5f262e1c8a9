package dev.piecewise.store.admin;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two hot shards begin with one leader, on real processes. It takes half a minute to weigh them.
 */
@Tag("long")
class HotLeadersTest {
  private static final int CLIENTS = 16;

  @TempDir Path dir;

  /** The hot shards weigh 6 and 6, or 8 and 4. With ten of 1, no node needs more than 8. */
  @ParameterizedTest
  @CsvSource({"1, 3, 3", "2, 1, 4"})
  void theyGetALeaderEach(int timesAsHot, int mostLedByFirst, int mostLedBySecond)
      throws Exception {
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
        var keys = new ArrayList<>(Collections.nCopies(timesAsHot, keyOn(hot.getFirst(), even)));
        keys.add(keyOn(hot.getLast(), even));
        IntStream.range(0, CLIENTS).forEach(_ -> clients.execute(() -> read(cluster, keys, over)));
        try {
          cluster.await("both are weighed", _ -> cluster.marks("shard weighed anew", 0, 1, 2) >= 2);
          cluster.await(
              "they are apart, and the third node leads most of the rest",
              it -> {
                Integer first = it.shards().get(hot.getFirst()).leader();
                Integer second = it.shards().get(hot.getLast()).leader();
                return it.allHealthy()
                    && !first.equals(second)
                    && it.ledBy(first) <= mostLedByFirst
                    && it.ledBy(second) <= mostLedBySecond
                    && IntStream.range(0, 3).anyMatch(node -> it.ledBy(node) >= 7);
              });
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

  /** In turn, so that the shards are as hot as their keys are frequent. */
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
