package dev.piecewise.audit.backup;

import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Clients who move money among a few accounts, often in vain, and a judge of any copy of their
 * keys. Each payment has an id and leaves a receipt, so a copy tells which of them it has.
 */
public final class Payments implements AutoCloseable {
  private static final int ACCOUNTS = 12;
  private static final int CLIENTS = 6;
  private static final int FLOOR = -20;
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration READING_PATIENCE = Duration.ofMinutes(1);
  private static final int READS_AT_ONCE = 100;
  private static final Duration PAUSE = Duration.ofMillis(5);
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");
  private static final Reply UNKNOWN = new Reply.Status("UNKNOWN");

  private record Payment(String id, int from, int to, int amount, long sentNanos) {}

  private record Answer(Reply reply, long nanos) {}

  private final String prefix = "backup:" + UUID.randomUUID().toString().substring(0, 8) + ":";
  private final Map<Payment, Optional<Answer>> history = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();
  private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean stopped;

  /** Starts the clients. */
  public Payments(List<InetSocketAddress> nodes, long seed) {
    for (int client = 0; client < CLIENTS; client++) {
      var connection = new RetryingClient(nodes, client, PATIENCE);
      var random = new Random(seed * CLIENTS + client);
      var _ = clients.submit(() -> keepPaying(connection, random));
    }
  }

  public long answered() {
    return history.values().stream().filter(Optional::isPresent).count();
  }

  /**
   * What is wrong with a cluster that was restored from a backup, if anything.
   *
   * @param beganNanos when the backup began, by {@link System#nanoTime}
   */
  public Optional<String> faultOf(InetSocketAddress restored, long beganNanos, long endedNanos)
      throws IOException {
    List<Payment> sent =
        history.keySet().stream().filter(it -> it.sentNanos() - endedNanos < 0).toList();
    var reads = new ArrayList<List<String>>();
    sent.forEach(it -> reads.add(List.of("TXN.STATUS", it.id())));
    sent.forEach(it -> reads.add(List.of("GET", receiptOf(it))));
    IntStream.range(0, ACCOUNTS).forEach(account -> reads.add(List.of("GET", keyOf(account))));
    Map<List<String>, Reply> replies = readAll(restored, reads);
    var balances = new long[ACCOUNTS];
    for (Payment payment : sent) {
      Reply outcome = replies.get(List.of("TXN.STATUS", payment.id()));
      Answer answer = history.get(payment).orElse(null);
      if (answer != null
          && !answer.reply().equals(outcome)
          && (!outcome.equals(UNKNOWN) || answer.nanos() - beganNanos < 0)) {
        return Optional.of(
            "%s was answered %s, but is %s".formatted(payment.id(), answer.reply(), outcome));
      }
      Reply receipt = replies.get(List.of("GET", receiptOf(payment)));
      if (outcome.equals(COMMITTED) != receipt instanceof Reply.Bulk) {
        return Optional.of(
            "%s is %s, but its receipt is %s".formatted(payment.id(), outcome, receipt));
      }
      if (outcome.equals(COMMITTED)) {
        balances[payment.from()] -= payment.amount();
        balances[payment.to()] += payment.amount();
      }
    }
    for (int account = 0; account < ACCOUNTS; account++) {
      Reply value = replies.get(List.of("GET", keyOf(account)));
      long balance = value instanceof Reply.Bulk(String text) ? Long.parseLong(text) : 0;
      if (balance != balances[account] || balance < FLOOR) {
        return Optional.of(
            "%s is %d; its payments add up to %d, and its floor is %d"
                .formatted(keyOf(account), balance, balances[account], FLOOR));
      }
    }
    return Optional.empty();
  }

  private static Map<List<String>, Reply> readAll(InetSocketAddress node, List<List<String>> reads)
      throws IOException {
    var replies = new HashMap<List<String>, Reply>();
    try (var pipeline = new Client(node, READING_PATIENCE);
        var retrying = new RetryingClient(List.of(node), 0, READING_PATIENCE)) {
      for (var batch : reads.stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList()) {
        for (List<String> read : batch) {
          pipeline.send(read);
        }
        for (List<String> read : batch) {
          Reply reply = pipeline.receive();
          replies.put(read, reply.asksAgain() ? retrying.call(read) : reply);
        }
      }
    }
    return replies;
  }

  private Void keepPaying(RetryingClient client, Random random)
      throws IOException, InterruptedException {
    try (client) {
      while (!stopped) {
        int from = random.nextInt(ACCOUNTS);
        int to = (from + random.nextInt(1, ACCOUNTS)) % ACCOUNTS;
        String id = prefix + numbers.incrementAndGet();
        var payment = new Payment(id, from, to, random.nextInt(1, -FLOOR), System.nanoTime());
        history.put(payment, Optional.empty());
        history.put(payment, pay(payment, client));
        Thread.sleep(PAUSE);
      }
    }
    return null;
  }

  private Optional<Answer> pay(Payment it, RetryingClient client) {
    String command =
        "TXN %s ADDMIN %s %s %s ADD %s %s SET %s paid"
            .formatted(
                it.id(),
                keyOf(it.from()),
                -it.amount(),
                FLOOR,
                keyOf(it.to()),
                it.amount(),
                receiptOf(it));
    try {
      return Optional.of(new Answer(client.call(List.of(command.split(" "))), System.nanoTime()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private String keyOf(int account) {
    return prefix + "account:" + account;
  }

  private static String receiptOf(Payment payment) {
    return payment.id() + ":receipt";
  }

  public void stop() {
    stopped = true;
    clients.close();
  }

  @Override
  public void close() {
    stop();
  }
}
