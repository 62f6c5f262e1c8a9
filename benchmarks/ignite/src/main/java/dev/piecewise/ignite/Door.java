package dev.piecewise.ignite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.Resp;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Speaks just the commands that the ledger sends: a transfer, an opening, GET and MGET. */
record Door(Rows rows, Tellers tellers) {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Listens, and serves on threads of its own. */
  void open(InetSocketAddress address) throws IOException {
    var listener = ServerSocketChannel.open().bind(address, 4_096);
    spawn(
        () -> {
          while (true) {
            SocketChannel client = listener.accept();
            client.setOption(StandardSocketOptions.TCP_NODELAY, true);
            spawn(() -> serve(client));
          }
        });
  }

  private void serve(SocketChannel client) throws IOException {
    var replies = new LinkedBlockingQueue<CompletableFuture<String>>();
    Thread writer = null;
    try (client) {
      for (var in = ByteBuffer.allocate(BUFFER_BYTES); client.read(in) > 0; in.compact()) {
        in.flip();
        while (Resp.decode(in) instanceof Reply.Sequence(var items)) {
          CompletableFuture<String> reply =
              answer(items.stream().map(item -> ((Reply.Bulk) item).text()).toList());
          if (writer == null && reply.isDone()) {
            // Connections that only read are spared a second thread, and the hand-over to it.
            client.socket().getOutputStream().write(reply.join().getBytes(UTF_8));
          } else {
            writer = writer == null ? spawn(() -> writeInOrder(replies, client)) : writer;
            replies.add(reply);
          }
        }
      }
    } finally {
      if (writer != null) {
        writer.interrupt();
      }
    }
  }

  private static void writeInOrder(
      BlockingQueue<CompletableFuture<String>> replies, SocketChannel client)
      throws IOException, InterruptedException {
    var out = new BufferedOutputStream(client.socket().getOutputStream());
    while (true) {
      out.write(replies.take().join().getBytes(UTF_8));
      if (replies.isEmpty() || !replies.peek().isDone()) {
        out.flush();
      }
    }
  }

  private CompletableFuture<String> answer(List<String> words) {
    return switch (words.getFirst()) {
      case "GET" -> completedFuture(bulk(rows.get(words.get(1))));
      case "MGET" -> completedFuture(readAll(words.subList(1, words.size())));
      case "TXN" ->
          (words.get(2).equals("SET") ? openAccounts(words) : tellers.submit(Payment.of(words)))
              .thenApply(committed -> committed ? "+COMMITTED\r\n" : "+DECLINED 0\r\n");
      default -> completedFuture("-ERR not one of the ledger's commands\r\n");
    };
  }

  private String readAll(List<String> keys) {
    Map<String, Object> found = rows.getAll(new TreeSet<>(keys));
    return keys.stream()
        .map(key -> bulk(found.get(key)))
        .collect(joining("", "*" + keys.size() + "\r\n", ""));
  }

  /** From {@code TXN id SET account balance SET ...}. */
  private CompletableFuture<Boolean> openAccounts(List<String> words) {
    var balances = new TreeMap<String, Object>(rows.serverByServer());
    for (int at = 2; at < words.size(); at += 3) {
      balances.put(words.get(at + 1), Long.valueOf(words.get(at + 2)));
    }
    // With its id as a row, a slow copy cannot land on top of the first transfers.
    String id = words.get(1);
    return completedFuture(
        rows.inTransaction(
            () -> {
              if (rows.get(id) == null) {
                balances.put(id, id);
                rows.putAll(balances);
              }
              return true;
            }));
  }

  private static String bulk(Object value) {
    return value == null || value.equals(Payment.DECLINED)
        ? "$-1\r\n"
        : "$" + value.toString().length() + "\r\n" + value + "\r\n";
  }

  private interface Duty {
    void run() throws IOException, InterruptedException;
  }

  private static Thread spawn(Duty duty) {
    return Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                duty.run();
              } catch (IOException | InterruptedException _) {
                // The client has gone.
              }
            });
  }
}
