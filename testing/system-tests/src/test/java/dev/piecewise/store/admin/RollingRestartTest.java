package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SIGTERM under load. */
class RollingRestartTest {
  private static final int WRITERS = 8;

  @TempDir Path dir;

  @Test
  void eachWriteThatTakesEffectIsAnsweredAndTheLeadsAreHandedOver() throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var cluster = TestCluster.start(dir, 3, 6)) {
      for (int each = 0; each < 3; each++) {
        int node = each;
        cluster.await("it leads", status -> status.allHealthy() && status.ledBy(node) > 0);
        var begun = new CountDownLatch(20 * WRITERS);
        var writers = new TreeMap<String, Future<Told>>();
        for (int writer = 0; writer < WRITERS; writer++) {
          String key = "counter:" + node + ":" + writer;
          Client client = cluster.connect(node);
          client.call("PING");
          int pipeline = 1 + writer;
          writers.put(key, threads.submit(() -> countUntilClosed(client, key, pipeline, begun)));
        }
        try (Client idle = cluster.connect(node)) {
          idle.call("MULTI");
          begun.await();
          cluster.terminate(node);
        }

        assertThat(cluster.log(node))
            .containsPattern("Leads handed over: [1-9]")
            .doesNotContain("lack replies");
        try (Client reader = cluster.connect((node + 1) % 3)) {
          for (var writer : writers.entrySet()) {
            Told told = writer.getValue().get();
            assertThat(read(reader, writer.getKey()))
                .isBetween(told.applied(), told.applied() + told.inDoubt());
          }
        }
        cluster.start(node);
      }
      cluster.awaitHealthy();
    }
  }

  /** B252. */
  @Test
  void soIsEachWriteAtANodeThatIsRemoved() throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var cluster = TestCluster.start(dir, 4, 2)) {
      cluster.run("drain", 3).succeeds();
      var begun = new CountDownLatch(20 * WRITERS);
      var writers = new TreeMap<String, Future<Told>>();
      for (int writer = 0; writer < 4 * WRITERS; writer++) {
        String key = "counter:" + writer;
        Client client = cluster.connect(3);
        client.call("PING");
        writers.put(key, threads.submit(() -> countUntilClosed(client, key, 1, begun)));
      }
      begun.await();
      cluster.run("remove", 3).succeeds();

      try (Client reader = cluster.connect(0)) {
        for (var writer : writers.entrySet()) {
          Told told = writer.getValue().get();
          assertThat(read(reader, writer.getKey()))
              .isBetween(told.applied(), told.applied() + told.inDoubt());
        }
      }
    }
  }

  private record Told(long applied, long inDoubt) {}

  private static Told countUntilClosed(
      Client client, String key, int pipeline, CountDownLatch begun) {
    long applied = 0;
    long inDoubt = 0;
    try (client) {
      while (true) {
        for (int each = 0; each < pipeline; each++) {
          client.send(List.of("INCR", key));
        }
        for (int each = 0; each < pipeline; each++) {
          Reply reply = client.receive();
          applied += reply instanceof Reply.Numeral ? 1 : 0;
          inDoubt += reply.asksAgain() && !reply.refuses() ? 1 : 0;
        }
        begun.countDown();
      }
    } catch (IOException _) {
      return new Told(applied, inDoubt);
    }
  }

  private static long read(Client client, String key) throws IOException {
    Reply reply;
    do {
      reply = client.call("GET", key);
    } while (reply.asksAgain());
    return reply instanceof Reply.Bulk(String text) ? Long.parseLong(text) : 0;
  }
}
