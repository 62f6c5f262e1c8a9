package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Cardholders who put money on hold, and then capture some of it, void it or leave it to end. It
 * records what they send and get, and judges a cluster's histories by that.
 */
final class CardPayments implements AutoCloseable {
  private static final int HOLDERS = 12;
  private static final int SHOP = 0;
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");

  /**
   * @param notBeforeMillis its time, or 0 if it was voided
   */
  private record Hold(long notBeforeMillis, long left) {}

  private final List<InetSocketAddress> nodes;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<Void>> holders = new ArrayList<>();

  /** By the id of the TXN that made each. */
  private final Map<String, Hold> holds = new ConcurrentHashMap<>();

  private volatile boolean stopped;

  CardPayments(List<InetSocketAddress> nodes) {
    this.nodes = nodes;
    IntStream.range(0, HOLDERS).forEach(holder -> holders.add(threads.submit(() -> shop(holder))));
  }

  int made() {
    return holds.size();
  }

  void stop() throws InterruptedException, ExecutionException {
    stopped = true;
    for (Future<Void> holder : holders) {
      holder.get();
    }
  }

  @Override
  public void close() {
    stopped = true;
    threads.shutdownNow();
  }

  /** Demands that each hold has given back what was left of it, once, and not before its time. */
  void audit(List<Line> lines) {
    var returned = new HashMap<String, Long>();
    for (Line line : lines) {
      if (line.text().startsWith("back:")) {
        String hold = line.text().substring("back:".length());
        assertThat(returned.put(hold, line.amount())).as("an earlier return of %s", hold).isNull();
        assertThat(line.millis())
            .as(hold)
            .isGreaterThanOrEqualTo(holds.get(hold).notBeforeMillis());
      }
    }
    holds.forEach(
        (id, hold) -> assertThat(returned.getOrDefault(id, 0L)).as(id).isEqualTo(hold.left()));
  }

  /** A line of a history, whose amount is by how much its balance differs from the last one's. */
  record Line(long millis, String text, long amount) {}

  /** Reads a cluster in which every hold has ended, and demands that all the money is there. */
  static List<Line> balancedLines(RetryingClient client) throws IOException {
    var lines = new ArrayList<Line>();
    for (int account = 0; account < Statements.ACCOUNTS; account++) {
      long balance = 0;
      var stream =
          (Reply.Sequence) client.call(List.of("XRANGE", Statements.streamOf(account), "-", "+"));
      for (Reply entry : stream.items()) {
        List<Reply> parts = ((Reply.Sequence) entry).items();
        List<Reply> fields = ((Reply.Sequence) parts.getLast()).items();
        long next = Long.parseLong(textOf(fields.get(5)));
        long millis = Long.parseLong(textOf(parts.getFirst()).split("-", -1)[0]);
        lines.add(new Line(millis, textOf(fields.get(3)), next - balance));
        balance = next;
      }
      assertThat(client.call(List.of("GET", Statements.balanceOf(account))))
          .isEqualTo(new Reply.Bulk("" + balance));
    }
    assertThat(lines.stream().mapToLong(Line::amount).sum()).isZero();
    return lines;
  }

  private Void shop(int holder) throws IOException, InterruptedException {
    var random = new Random(holder);
    try (var client = new RetryingClient(nodes, holder, TestCluster.PATIENCE)) {
      for (int number = 0; !stopped; number++) {
        pay(client, holder + "." + number, random);
        Thread.sleep(random.nextInt(40));
      }
    }
    return null;
  }

  private void pay(RetryingClient client, String id, Random random) throws IOException {
    int account = 1 + random.nextInt(1 + random.nextInt(Statements.ACCOUNTS - 1));
    String balance = Statements.balanceOf(account);
    String stream = Statements.streamOf(account);
    String hold = "hold:{%d}%s".formatted(account, id);
    long atMillis = System.currentTimeMillis() + random.nextInt(random.nextBoolean() ? 40 : 4_000);
    long left = 2L + random.nextInt(8);
    String back = "RETURNAT %s %%d %s ENTRY %s back:%s".formatted(hold, balance, stream, id);
    String debit = "ADD %s %d XADD %s %s held".formatted(balance, -left, stream, balance);
    assertThat(call(client, "TXN", id, debit, "SET", hold, "" + left, back.formatted(atMillis)))
        .isEqualTo(COMMITTED);

    long captured = 1 + random.nextLong(left);
    String credit =
        "ADD %2$s %1$d XADD %3$s %2$s sold"
            .formatted(captured, Statements.balanceOf(SHOP), Statements.streamOf(SHOP));
    boolean voids = random.nextInt(4) == 0;
    String capture = "ADDMIN %s %d 0 %s".formatted(hold, -captured, credit);
    long sentMillis = System.currentTimeMillis();
    Reply reply =
        call(client, "TXN", id + "c", voids ? capture + " " + back.formatted(0) : capture);
    if (reply.equals(COMMITTED)) {
      assertThat(sentMillis).as("the capture of %s", id).isLessThanOrEqualTo(atMillis);
      holds.put(id, new Hold(voids ? 0 : atMillis, left - captured));
    } else {
      assertThat(reply).isEqualTo(new Reply.Status("DECLINED 0"));
      assertThat(System.currentTimeMillis()).as("the decline of %s", id).isGreaterThan(atMillis);
      holds.put(id, new Hold(atMillis, left));
    }
  }

  private static Reply call(RetryingClient client, String... words) throws IOException {
    return client.call(List.of(String.join(" ", words).split(" ")));
  }

  private static String textOf(Reply bulk) {
    return ((Reply.Bulk) bulk).text();
  }
}
