package dev.piecewise.audit.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.LedgerAccounts;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.Resp;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Two nodes in front of one map, with a choice of defects for the audit to catch. */
final class FakeBank implements AutoCloseable {
  enum Defect {
    NONE,
    /** Not defects of safety: the second node acts but never replies, or only refuses. */
    MUTE_NODE,
    BUSY_NODE,
    // Each of these strikes one transfer.
    LOSES_CREDIT,
    LOSES_TRANSFER,
    APPLIES_TWICE,
    LOSES_ENTRY,
    GARBLES_ENTRY,
    JOURNALS_DECLINE,
    APPLIES_DECLINE,
    // These strike whenever they can.
    IGNORES_FLOOR,
    FORGETS_IDS_BEHIND_MUTE_NODE
  }

  private static final int VICTIM = 20;

  private final Defect defect;
  private final List<ServerSocket> nodes = new ArrayList<>();
  private final Map<String, String> values = new HashMap<>();
  private final Map<String, String> outcomes = new HashMap<>();
  private int fundedTransfers;
  private boolean founded;

  FakeBank(Defect defect) throws IOException {
    this.defect = defect;
    for (boolean second : List.of(false, true)) {
      var node = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
      nodes.add(node);
      Thread.startVirtualThread(() -> accept(node, second));
    }
  }

  Cluster cluster() {
    return new Cluster(
        nodes.stream().map(node -> (InetSocketAddress) node.getLocalSocketAddress()).toList(),
        slot -> slot % 4);
  }

  /** From now on it has every account that a cluster can be founded with. */
  synchronized void found() {
    founded = true;
  }

  synchronized void put(String key, String value) {
    values.put(key, value);
  }

  private String get(String key) {
    return founded && key.startsWith("acct:") && !values.containsKey(key)
        ? Long.toString(LedgerAccounts.foundingBalance(Long.parseLong(key.substring(5))))
        : values.get(key);
  }

  /** As when the retention time has passed. */
  synchronized void forgetIds() {
    outcomes.clear();
  }

  private void accept(ServerSocket node, boolean second) {
    try {
      while (true) {
        Socket socket = node.accept();
        Thread.startVirtualThread(() -> serve(socket, second));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void serve(Socket socket, boolean second) {
    var in = ByteBuffer.allocate(1 << 17);
    try (socket) {
      socket.setTcpNoDelay(true);
      for (int count;
          (count = socket.getInputStream().read(in.array(), in.position(), in.remaining())) > 0;
          in.compact()) {
        in.position(in.position() + count).flip();
        while (Resp.decode(in) instanceof Reply.Sequence(var items)) {
          var words = items.stream().map(item -> ((Reply.Bulk) item).text()).toList();
          socket.getOutputStream().write(answer(words, second).getBytes(UTF_8));
        }
      }
    } catch (IOException _) {
      // The client has gone.
    }
  }

  private synchronized String answer(List<String> words, boolean second) {
    boolean transfer = words.size() > 2 && words.get(2).equals("ADDMIN");
    if (second && defect == Defect.BUSY_NODE) {
      return words.getFirst().equals("TXN") ? "-INDOUBT busy\r\n" : "-REFUSED busy\r\n";
    }
    if (transfer && defect == Defect.FORGETS_IDS_BEHIND_MUTE_NODE) {
      outcomes.clear();
    }
    String reply =
        switch (words.getFirst()) {
          case "GET" -> bulk(words.get(1));
          case "MGET" ->
              words.stream()
                  .skip(1)
                  .map(this::bulk)
                  .collect(Collectors.joining("", "*" + (words.size() - 1) + "\r\n", ""));
          default ->
              outcomes.computeIfAbsent(words.get(1), _ -> transfer ? transfer(words) : set(words));
        };
    boolean mute = defect == Defect.MUTE_NODE || defect == Defect.FORGETS_IDS_BEHIND_MUTE_NODE;
    return second && mute && (transfer || words.getFirst().equals("GET")) ? "" : reply;
  }

  private String bulk(String key) {
    String value = get(key);
    return value == null ? "$-1\r\n" : "$" + value.length() + "\r\n" + value + "\r\n";
  }

  private String set(List<String> words) {
    for (int at = 2; at < words.size(); at += 3) {
      values.put(words.get(at + 1), words.get(at + 2));
    }
    return "+COMMITTED\r\n";
  }

  private String transfer(List<String> words) {
    String from = words.get(3);
    long amount = Long.parseLong(words.get(8));
    if (Long.parseLong(get(from)) < amount && defect != Defect.IGNORES_FLOOR) {
      return "+DECLINED 0\r\n";
    }
    Defect now = ++fundedTransfers == VICTIM ? defect : Defect.NONE;
    long moved =
        switch (now) {
          case LOSES_TRANSFER, JOURNALS_DECLINE -> 0;
          case APPLIES_TWICE -> 2 * amount;
          default -> amount;
        };
    add(from, -moved);
    add(words.get(7), now == Defect.LOSES_CREDIT ? 0 : moved);
    switch (now) {
      case LOSES_TRANSFER, LOSES_ENTRY, APPLIES_DECLINE -> {}
      case GARBLES_ENTRY -> values.put(words.get(10), words.get(11).replace("pays", "owes"));
      default -> values.put(words.get(10), words.get(11));
    }
    boolean declined = now == Defect.JOURNALS_DECLINE || now == Defect.APPLIES_DECLINE;
    return declined ? "+DECLINED 0\r\n" : "+COMMITTED\r\n";
  }

  private void add(String key, long amount) {
    values.put(key, Long.toString(Long.parseLong(get(key)) + amount));
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket node : nodes) {
      node.close();
    }
  }
}
