package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Payers between a few hot accounts, who leave an entry on both, and a reader who follows each
 * account's stream. It records what they send and get, and judges a cluster by that.
 */
final class Statements implements AutoCloseable {
  static final int ACCOUNTS = 6;

  private static final int PAYERS = 12;
  private static final int PAGE = 500;
  private static final long FLOOR = -40;

  /** The text of an entry is its amount. */
  record Line(String id, String txn, long amount, long balance) {
    long millis() {
      return Long.parseLong(id.split("-", -1)[0]);
    }

    long number() {
      return Long.parseLong(id.split("-", -1)[1]);
    }
  }

  private final List<InetSocketAddress> nodes;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<Void>> payers = new ArrayList<>();
  private final List<Future<List<Line>>> followers = new ArrayList<>();
  private final Set<String> committed = ConcurrentHashMap.newKeySet();

  /** For each account, how many of its entries have been acknowledged. */
  private final AtomicLongArray acknowledged = new AtomicLongArray(ACCOUNTS);

  private volatile boolean stopped;

  Statements(List<InetSocketAddress> nodes) {
    this.nodes = nodes;
    IntStream.range(0, PAYERS).forEach(payer -> payers.add(threads.submit(() -> pay(payer))));
    IntStream.range(0, ACCOUNTS).forEach(it -> followers.add(threads.submit(() -> follow(it))));
  }

  static String streamOf(int account) {
    return "lines:{" + account + "}";
  }

  static String balanceOf(int account) {
    return "bal:{" + account + "}";
  }

  Set<String> committed() {
    return Set.copyOf(committed);
  }

  /** Returns what each account's follower has read. Every payment then has its outcome. */
  List<List<Line>> stop() throws InterruptedException, ExecutionException {
    stopped = true;
    for (Future<Void> payer : payers) {
      payer.get();
    }
    var followed = new ArrayList<List<Line>>();
    for (Future<List<Line>> follower : followers) {
      followed.add(follower.get());
    }
    return followed;
  }

  @Override
  public void close() {
    stopped = true;
    threads.shutdownNow();
  }

  /** Reads a cluster at rest, and demands that its books balance line by line. */
  static List<List<Line>> audited(List<InetSocketAddress> nodes) throws IOException {
    var books = new ArrayList<List<Line>>();
    try (var client = new RetryingClient(nodes, 0, TestCluster.PATIENCE)) {
      for (int account = 0; account < ACCOUNTS; account++) {
        var lines = new ArrayList<Line>();
        while (readOn(client, account, lines) > 0) {}
        assertThat(client.call(List.of("XLEN", streamOf(account))))
            .isEqualTo(new Reply.Numeral(lines.size()));
        assertThat(client.call(List.of("GET", balanceOf(account))))
            .isEqualTo(new Reply.Bulk("" + lines.getLast().balance()));
        books.add(lines);
      }
    }
    assertThat(
            books.stream().flatMap(List::stream).collect(Collectors.groupingBy(Line::txn)).values())
        .allMatch(two -> two.size() == 2 && two.getFirst().amount() == -two.getLast().amount());
    return books;
  }

  static Set<String> idsIn(List<List<Line>> books) {
    return books.stream().flatMap(List::stream).map(Line::txn).collect(Collectors.toSet());
  }

  private Void pay(int payer) throws IOException {
    var random = new Random(payer);
    try (var client = new RetryingClient(nodes, payer, TestCluster.PATIENCE)) {
      for (int payment = 0; !stopped; payment++) {
        int from = random.nextInt(1 + random.nextInt(ACCOUNTS));
        int to = (from + 1 + random.nextInt(ACCOUNTS - 1)) % ACCOUNTS;
        int amount = 1 + random.nextInt(9);
        String id = payer + "." + payment;
        String debit = "ADDMIN %s %d %d".formatted(balanceOf(from), -amount, FLOOR);
        String credit = "ADD %s %d".formatted(balanceOf(to), amount);
        String command =
            String.join(" ", "TXN", id, debit, entry(from, -amount), credit, entry(to, amount));
        Reply reply = client.call(List.of(command.split(" ")));
        if (reply.equals(new Reply.Status("COMMITTED"))) {
          committed.add(id);
          acknowledged.incrementAndGet(from);
          acknowledged.incrementAndGet(to);
        } else {
          assertThat(reply).isEqualTo(new Reply.Status("DECLINED 0"));
        }
      }
    }
    return null;
  }

  private static String entry(int account, int amount) {
    return "XADD %s %s %d".formatted(streamOf(account), balanceOf(account), amount);
  }

  private List<Line> follow(int account) throws IOException, InterruptedException {
    var lines = new ArrayList<Line>();
    try (var client = new RetryingClient(nodes, account, TestCluster.PATIENCE)) {
      while (!stopped) {
        long due = acknowledged.get(account);
        while (readOn(client, account, lines) == PAGE) {}
        assertThat((long) lines.size()).as("acknowledged entries").isGreaterThanOrEqualTo(due);
        Thread.sleep(5);
      }
    }
    return lines;
  }

  /** Adds a page, whose lines must each follow from the last, and returns its size. */
  private static int readOn(RetryingClient client, int account, List<Line> lines)
      throws IOException {
    String from = lines.isEmpty() ? "-" : "(" + lines.getLast().id();
    var page =
        (Reply.Sequence)
            client.call(List.of("XRANGE", streamOf(account), from, "+", "COUNT", "" + PAGE));
    for (Reply entry : page.items()) {
      List<Reply> parts = ((Reply.Sequence) entry).items();
      List<String> fields =
          ((Reply.Sequence) parts.getLast()).items().stream().map(Statements::textOf).toList();
      var line =
          new Line(
              textOf(parts.getFirst()),
              fields.get(1),
              Long.parseLong(fields.get(3)),
              Long.parseLong(fields.get(5)));
      Line last = lines.isEmpty() ? new Line("0-0", "", 0, 0) : lines.getLast();
      assertThat(line.number()).isEqualTo(lines.size());
      assertThat(line.millis()).isGreaterThanOrEqualTo(last.millis());
      assertThat(line.balance())
          .isEqualTo(last.balance() + line.amount())
          .isGreaterThanOrEqualTo(FLOOR);
      lines.add(line);
    }
    return page.items().size();
  }

  private static String textOf(Reply bulk) {
    return ((Reply.Bulk) bulk).text();
  }
}
