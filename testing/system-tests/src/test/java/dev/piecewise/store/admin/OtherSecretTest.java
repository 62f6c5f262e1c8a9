package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.TopologyReport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** B2066. What {@code status} says of a node that has another secret, and so no lease. */
class OtherSecretTest {
  @Test
  void theCureNamesTheSecret() {
    assertThat(Diagnosis.ofDegraded(Map.of(0, ReplicaCondition.NO_LEASE), 1).cure())
        .contains("secret");
  }

  @Test
  void aNodeThatRefusesTheOperatorsSecretIsNamed() throws IOException {
    try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var client = new Address("127.0.0.1", node.getLocalPort());
      var member = new ClusterConfig.Member(client, new Address("127.0.0.1", 1), false);
      var config = new ClusterConfig("books", 1, List.of(member), null);
      var report =
          Json.readReply("{\"id\": 0, \"disk\": {\"has_lease\": false}}", NodeReport.class);
      var cluster =
          new ClusterSnapshot(
              config, TopologyReport.founding(config), Map.of(0, report), List.of(), List.of());
      Thread.startVirtualThread(new FutureTask<>(() -> refuse(node)));

      assertThat(Operators.otherSecretsIn(cluster, ClusterSecret.draw()))
          .singleElement()
          .asString()
          .contains("Node 0", "has another secret", "line end");
    }
  }

  private static byte[] refuse(ServerSocket node) throws IOException {
    try (Socket verb = node.accept()) {
      verb.getOutputStream().write("-WRONGPASS\r\n".getBytes(UTF_8));
      return verb.getInputStream().readAllBytes();
    }
  }
}
