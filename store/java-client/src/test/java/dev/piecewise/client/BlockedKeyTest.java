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
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a stand-in for a node, which refuses the key "held" after a wait. */
@Timeout(120)
class BlockedKeyTest {
  private static final String CONFIG = "{\"founding\":{\"id\":\"1\",\"retention_seconds\":3600}}";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, Socket> lastSocketByWord = new ConcurrentHashMap<>();
  private final CountDownLatch probeArrived = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(1);
  private final Queue<String> pages = new ConcurrentLinkedQueue<>();
  private volatile boolean keepsReadsWaiting;
  private ServerSocket node;
  private PiecewiseClient client;

  @BeforeEach
  void connect() throws IOException {
    node = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    var unused =
        threads.submit(
            () -> {
              while (true) {
                Socket socket = node.accept();
                var unusedService = threads.submit(() -> serve(socket));
              }
            });
    client =
        PiecewiseClient.to("127.0.0.1:" + node.getLocalPort()).patience(Duration.ZERO).connect();
  }

  @AfterEach
  void close() throws IOException {
    client.close();
    node.close();
    threads.shutdownNow();
  }

  @Test
  void itIsReadOnAnotherConnectionAndByOneThreadUntilItIsFree() throws Exception {
    assertThatThrownBy(() -> client.get("held")).hasMessage("REFUSED");
    keepsReadsWaiting = true;
    var probe = threads.submit(() -> client.get(List.of("held", "probe")));
    probeArrived.await();

    assertThatThrownBy(() -> client.get(List.of("held", "other")))
        .hasMessageContaining("another read");
    client.commit(Transaction.create().add("free", 1)).orThrow();
    assertThat(client.get("free")).contains("1");

    released.countDown();
    probe.get();
    assertThat(client.get("held")).contains("1");
    assertThat(lastSocketByWord.get("held")).isSameAs(lastSocketByWord.get("free"));
  }

  /** B348. */
  @Test
  void aFreeKeyThatIsReadWithItDoesNotStayBlocked() throws Exception {
    List<String> both = List.of("held", "free");
    assertThatThrownBy(() -> client.get(both)).hasMessage("REFUSED");
    assertThatThrownBy(() -> client.get(both)).hasMessage("REFUSED");
    keepsReadsWaiting = true;
    var probe = threads.submit(() -> client.get(both));
    probeArrived.await();

    assertThat(client.get("free")).contains("1");

    released.countDown();
    probe.get();
  }

  @Test
  void itIsWrittenOnAnotherConnection() {
    Transaction blocked = Transaction.create().delete("held");
    assertThat(List.of(client.commit(blocked), client.commit(blocked)))
        .containsOnly(new Outcome.Unknown("REFUSED"));
    client.commit(Transaction.create().add("free", 1)).orThrow();

    assertThat(lastSocketByWord.get("held")).isNotSameAs(lastSocketByWord.get("free"));
  }

  /** B404. */
  @Test
  void aScanWhoseCursorIsRefusedBeginsAgain() {
    pages.add("*2\r\n$1\r\n7\r\n*1\r\n$4\r\n{a}1");
    pages.add("-ERR invalid cursor: begin the scan again");
    pages.add("*2\r\n$1\r\n0\r\n*2\r\n$4\r\n{a}1\r\n$4\r\n{a}2");

    assertThat(client.keys("{a}", 5)).containsExactly("{a}1", "{a}2");
  }

  /** B404. The stand-in has two names, so the client takes it for two nodes. */
  @Test
  void thePagesOfAScanGoToOneNode() {
    int port = node.getLocalPort();
    try (var ofTwo = PiecewiseClient.connect("127.0.0.1:" + port, "localhost:" + port)) {
      List<String> cursors = List.of("5", "6", "7", "8", "0");
      cursors.forEach(cursor -> pages.add("*2\r\n$1\r\n" + cursor + "\r\n*0"));
      ofTwo.keys("{a}", 9);

      assertThat(cursors.stream().map(lastSocketByWord::get).distinct()).hasSize(1);
    }
  }

  private Void serve(Socket socket) throws IOException, InterruptedException {
    try (socket) {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      for (String header = in.readLine(); header != null; header = in.readLine()) {
        var words = new ArrayList<String>();
        while (words.size() < Integer.parseInt(header.substring(1)) && in.readLine() != null) {
          words.add(in.readLine());
          lastSocketByWord.put(words.getLast(), socket);
        }
        socket.getOutputStream().write((replyTo(words) + "\r\n").getBytes(UTF_8));
      }
    }
    return null;
  }

  private String replyTo(List<String> words) throws InterruptedException {
    if (keepsReadsWaiting && words.contains("held")) {
      probeArrived.countDown();
      released.await();
    } else if (words.contains("held") && released.getCount() > 0) {
      Thread.sleep(300);
      return "-REFUSED";
    }
    return switch (words.getFirst()) {
      case "HELLO" -> "-NOPROTO";
      case "PIECEWISE" -> "$" + CONFIG.length() + "\r\n" + CONFIG;
      case "NODES" -> "*0";
      case "SCAN" -> pages.remove();
      case "TXN" -> "+COMMITTED";
      case "MGET" -> "*1\r\n$1\r\n1";
      default -> "+OK";
    };
  }
}
