package dev.piecewise.cli.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Breaks a client's connection when it first names a key that begins with {@code unsent:}, so that
 * the request does not arrive, or with {@code unanswered:}, so that only its reply is lost.
 */
final class CuttingProxy implements AutoCloseable {
  private static final Pattern MARKED = Pattern.compile("(unsent|unanswered):\\S+");

  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final Set<String> seen = ConcurrentHashMap.newKeySet();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  /** Each ends when it cannot pass on the reply that is to be lost. */
  private final Set<Thread> losingReplies = ConcurrentHashMap.newKeySet();

  private interface Work {
    void run() throws IOException;
  }

  CuttingProxy(int nodePort) throws IOException {
    inBackground(
        () -> {
          while (true) {
            Socket client = listener.accept();
            var node = new Socket(InetAddress.getLoopbackAddress(), nodePort);
            sockets.addAll(Set.of(client, node));
            Thread replies =
                inBackground(() -> node.getInputStream().transferTo(client.getOutputStream()));
            inBackground(() -> forward(client, node, replies));
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  int cuts() {
    return seen.size();
  }

  /** Until then, the client's second copy of a request may be ahead of the first. */
  void awaitLostReplies() throws InterruptedException {
    for (Thread replies : losingReplies) {
      assertThat(replies.join(TestCluster.PATIENCE)).as("the node has replied").isTrue();
    }
  }

  private void forward(Socket client, Socket node, Thread replies) throws IOException {
    byte[] bytes = new byte[1 << 16];
    for (int count; (count = client.getInputStream().read(bytes)) > 0; ) {
      Matcher key = MARKED.matcher(new String(bytes, 0, count, ISO_8859_1));
      if (key.find() && seen.add(key.group())) {
        if (key.group(1).equals("unsent")) {
          count = key.start();
        } else {
          losingReplies.add(replies);
        }
        client.close();
      }
      node.getOutputStream().write(bytes, 0, count);
    }
  }

  private static Thread inBackground(Work work) {
    return Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException _) {
            // A closed socket is how each ends.
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
