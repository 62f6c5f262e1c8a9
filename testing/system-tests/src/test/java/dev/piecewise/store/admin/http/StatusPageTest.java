package dev.piecewise.store.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.view.Browser;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status page, in a real browser. The large one's picture is left in {@code target}. */
class StatusPageTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)><b>books";
  private static final int NODES = 768;

  @Test
  void itFollowsARealClusterThroughTheDeathOfANode(@TempDir Path dir) {
    try (var cluster = TestCluster.start(dir, 3, 4);
        var browser = new Browser()) {
      browser.open(URI.create("http://" + cluster.http(0) + "/"));
      browser.await("#verdict.healthy");
      assertThat(browser.all("#shards tbody tr")).hasSize(4);

      cluster.kill(2);
      browser.await("#verdict.degraded");
      assertThat(browser.text("#problems")).contains("Node 2 is down.");
      assertThat(browser.text("#node-counts")).contains("1 down", "2 up");
    }
  }

  @Test
  void with768NodesTheTroubleIsOnTheFirstScreenAndNamesStayText() throws IOException {
    Status status = largeCluster(Set.of(100, 101, 500));
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server =
        HttpEndpoints.listen(anyPort, new StatusPage(MARKUP, () -> status).routes());
    try (var browser = new Browser()) {
      browser.open(URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/"));
      browser.await("#verdict.unavailable");
      Files.write(Path.of("target/status-page.png"), browser.screenshot());

      assertThat(browser.text("#verdict")).isEqualTo("8 of 3072 shards are unavailable.");
      assertThat(browser.text("#name")).isEqualTo(MARKUP);
      assertThat(browser.text("#facts")).contains(MARKUP);
      assertThat(browser.all("img, b")).isEmpty();
      assertThat(browser.all("#node-map > *")).hasSize(NODES);
      assertThat(browser.all("#node-map > .down")).hasSize(3);
      assertThat(browser.all("#nodes").getFirst().getLocation().getY()).isLessThan(700);
      assertThat(browser.text("#nodes").lines().skip(2))
          .hasSize(25)
          .first()
          .asString()
          .startsWith("100 down");

      browser.click("#filter");
      browser.press("node 767");
      assertThat(browser.all("#nodes tbody tr")).hasSize(1);
      assertThat(browser.all("#shards tbody tr")).hasSize(12);
    } finally {
      server.stop(0);
    }
  }

  private static Status largeCluster(Set<Integer> down) {
    var nodes = new ArrayList<Map<String, Object>>();
    for (int id = 0; id < NODES; id++) {
      String host = "node-" + id + ".books.test";
      nodes.add(
          Map.of(
              "id",
              id,
              "client",
              host + ":7400",
              "http",
              host + ":8400",
              "state",
              down.contains(id) ? "down" : "up",
              "coordinated",
              down.contains(id) ? 0 : 1_234_567));
    }
    var shards = new ArrayList<Map<String, Object>>();
    for (int id = 0; id < 4 * NODES; id++) {
      List<Integer> replicas = List.of(id % NODES, (id + 1) % NODES, (id + 2) % NODES);
      List<Integer> lost = replicas.stream().filter(down::contains).toList();
      var shard =
          new HashMap<String, Object>(
              Map.of(
                  "id", id, "replicas", replicas, "slots", List.of(List.of(5 * id, 5 * id + 4))));
      shard.put("state", List.of("healthy", "degraded", "unavailable").get(lost.size()));
      if (lost.size() < 2) {
        shard.put("leader", replicas.get(lost.contains(replicas.getFirst()) ? 1 : 0));
      }
      if (!lost.isEmpty()) {
        shard.put(
            "diagnosis", Map.of("reason", "Nodes " + lost + " are down.", "cure", "Start them."));
      }
      shards.add(shard);
    }
    return Json.readReply(
        Json.write(
            Map.of(
                "nodes",
                nodes,
                "shards",
                shards,
                "directory_leader",
                0,
                "directory_replicas",
                List.of(0, 1, 2),
                "directory_state",
                "healthy",
                "witnesses",
                List.of(Map.of("address", MARKUP, "state", "down")))),
        Status.class);
  }
}
