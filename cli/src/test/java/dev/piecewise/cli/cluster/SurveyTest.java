package dev.piecewise.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.Atlas;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.Json;
import dev.piecewise.store.server.node.NodeReport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurveyTest {
  /** It reports on a cluster that has changed, and then has no chart or only the founding one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatFailsInMidSurveyVouchesForNoOlderMap(boolean comesBackEmpty) throws IOException {
    try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var client = new Address("127.0.0.1", node.getLocalPort());
      var member = new ClusterConfig.Member(client, new Address("127.0.0.1", 1), false);
      var config = new ClusterConfig("books", 1, List.of(member), null);
      var leading =
          List.of(
              new NodeReport.Replica(
                  0, 1, true, NodeReport.Replica.State.CAUGHT_UP, true, 1, 0, 0, 0, Map.of()));
      var report =
          new NodeReport(
              config.identity(),
              0,
              1,
              "",
              0,
              0,
              true,
              true,
              false,
              7,
              List.of(),
              List.of(),
              null,
              leading,
              null,
              Map.of());
      Object chart = comesBackEmpty ? Atlas.founding(config) : "no chart";
      Thread.startVirtualThread(() -> answer(node, report, chart));

      assertThat(Survey.of(config).status().shards())
          .extracting(Status.Shard::state)
          .containsExactly(Status.Health.UNAVAILABLE);
    }
  }

  private static void answer(ServerSocket node, Object... replies) {
    for (Object reply : replies) {
      try (var socket = node.accept()) {
        String json = Json.write(reply);
        socket
            .getOutputStream()
            .write(("$" + json.length() + "\r\n" + json + "\r\n").getBytes(UTF_8));
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
