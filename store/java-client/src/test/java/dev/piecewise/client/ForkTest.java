package dev.piecewise.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** B2012. Against stand-ins for nodes of one founding, whose every key holds their fork. */
@Timeout(120)
class ForkTest {
  private static final String ORIGINAL = "0";
  private static final String COPY = "1-00000000ab";
  private static final String UNKNOWN = "unknown";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<StandIn> nodes = new ArrayList<>();

  @AfterEach
  void close() throws IOException {
    for (StandIn node : nodes) {
      node.listener.close();
    }
    threads.shutdownNow();
  }

  @Test
  void aClientOfACopyDoesNotUseAListedNodeOfTheOriginal() throws Exception {
    StandIn original = start(ORIGINAL);
    StandIn copy = start(COPY);
    copy.listed = original.address();

    try (var client = PiecewiseClient.connect(copy.address())) {
      original.asked.await();
      for (int read = 0; read < 20; read++) {
        assertThat(client.get("key")).contains(COPY);
      }
    }
  }

  @Test
  void aNodeThatMayBePartOfACopyIsUsedOnlyOnceItKnows() throws Exception {
    StandIn copy = start(UNKNOWN);
    try (var hasty = PiecewiseClient.to(copy.address()).patience(Duration.ZERO).connect();
        var patient = PiecewiseClient.connect(copy.address())) {
      assertThatThrownBy(() -> hasty.get("key")).isInstanceOf(PiecewiseException.class);

      copy.fork = COPY;

      assertThat(patient.get("key")).contains(COPY);
    }
  }

  @Test
  void suchANodeDoesNotKeepAClientFromTheOthers() throws Exception {
    try (var client =
        PiecewiseClient.connect(start(UNKNOWN).address(), start(ORIGINAL).address())) {
      for (int read = 0; read < 20; read++) {
        assertThat(client.get("key")).contains(ORIGINAL);
      }
    }
  }

  private StandIn start(String fork) throws IOException {
    var node = new StandIn(fork);
    nodes.add(node);
    var unused =
        threads.submit(
            () -> {
              while (true) {
                Socket socket = node.listener.accept();
                var unusedService = threads.submit(() -> node.serve(socket));
              }
            });
    return node;
  }

  private static final class StandIn {
    final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    /** Once for each of a client's two connections. */
    final CountDownLatch asked = new CountDownLatch(2);

    volatile String fork;
    volatile String listed;

    StandIn(String fork) throws IOException {
      this.fork = fork;
    }

    String address() {
      return "127.0.0.1:" + listener.getLocalPort();
    }

    Void serve(Socket socket) throws IOException {
      try (socket) {
        var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        for (String header = in.readLine(); header != null; header = in.readLine()) {
          var words = new ArrayList<String>();
          while (words.size() < Integer.parseInt(header.substring(1)) && in.readLine() != null) {
            words.add(in.readLine());
          }
          socket.getOutputStream().write((replyTo(words.getFirst()) + "\r\n").getBytes(UTF_8));
        }
      }
      return null;
    }

    private String replyTo(String command) {
      return switch (command) {
        case "HELLO" -> "-NOPROTO";
        case "PIECEWISE" -> {
          asked.countDown();
          yield bulk(
              "{\"founding\":{\"id\":\"1\",\"retention_seconds\":3600},\"fork\":\"%s\"}"
                  .formatted(fork));
        }
        case "NODES" -> listed == null ? "*0" : "*1\r\n" + bulk(listed);
        case "MGET" -> "*1\r\n" + bulk(fork);
        default -> "+OK";
      };
    }

    private static String bulk(String text) {
      return "$" + text.length() + "\r\n" + text;
    }
  }
}
