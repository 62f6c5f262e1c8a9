package example.payments;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.client.Outcome;
import dev.piecewise.client.PiecewiseClient;
import dev.piecewise.client.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs the service on a new local cluster, kills each node in turn, and then checks the books. */
public final class Demo {
  private static final List<String> ACCOUNTS = List.of("alice", "bob", "carol", "dave", "erin", "shop");

  private static final Duration HOLD_TIME = Duration.ofSeconds(1);

  private final Payments payments;
  private final Set<String> holdKeys = ConcurrentHashMap.newKeySet();
  private final AtomicLong committed = new AtomicLong();
  private volatile boolean stopped;

  private Demo(Payments payments) {
    this.payments = payments;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 2) {
      System.err.println("Give the piecewise command, and the folder of a new local cluster.");
      System.exit(2);
    }
    var cluster = new Cluster(arguments[0], arguments[1]);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try (var store = PiecewiseClient.connect(cluster.nodes().get(0).get("client").asText())) {
      // The feed has nothing from before it was first read.
      cluster.start("feed").getInputStream().readAllBytes();
      var books = new Books();
      Transaction closing = Transaction.withId("closing").set("closed", "yes");
      Future<Void> following = threads.submit(() -> {
        books.follow(cluster, closing.id());
        return null;
      });
      var demo = new Demo(new Payments(store));
      demo.tour();
      demo.tradeWhileNodesDie(cluster, threads);
      demo.awaitHolds(store);
      store.commit(closing).orThrow();
      following.get();
      demo.compare(books, store);
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroy);
    }
  }

  private void tour() throws InterruptedException {
    ACCOUNTS.forEach(account -> count(payments.open("opening", account, 1_000)).orThrow());
    System.out.println("alice pays bob 30, and has " + count(payments.pay("rent", "alice", "bob", 30)).orThrow().number(0));
    System.out.println("the request comes again, and she has " + payments.pay("rent", "alice", "bob", 30).orThrow().number(0));
    System.out.println("alice pays bbo 30: " + count(payments.pay("typo", "alice", "bbo", 30)));
    count(payments.hold("hotel", "alice", 900, Instant.now().plus(Duration.ofDays(7)))).orThrow();
    System.out.println("alice has 900 held, and pays 100: " + count(payments.pay("gift", "alice", "bob", 100)));
    count(payments.capture("bill", "alice", "hotel", 600, "shop")).orThrow();
    count(payments.release("checkout", "alice", "hotel")).orThrow();
    System.out.println("600 are captured and the rest released. She pays 100, and has "
        + count(payments.pay("gift-2", "alice", "bob", 100)).orThrow().number(0));
    count(payments.hold("fuel", "alice", 200, Instant.now().plus(HOLD_TIME))).orThrow();
    Thread.sleep(HOLD_TIME.plusMillis(100));
    System.out.println("a hold ends, and is captured: " + count(payments.capture("late", "alice", "fuel", 200, "shop")));
  }

  private void tradeWhileNodesDie(Cluster cluster, ExecutorService threads) throws Exception {
    var customers = ACCOUNTS.stream().map(account -> threads.submit(() -> trade(account))).toList();
    for (JsonNode node : cluster.nodes()) {
      System.out.println("Killing node " + node.get("id") + ", after " + committed + " transactions");
      cluster.killAndRestart(node);
    }
    stopped = true;
    for (Future<?> customer : customers) {
      customer.get();
    }
    System.out.println("The start of alice's statement:");
    payments.statement("alice", 10).forEach(line -> System.out.println("  " + line));
  }

  private void trade(String account) {
    var random = new Random();
    while (!stopped) {
      String other = ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
      String request = UUID.randomUUID().toString();
      long amount = random.nextLong(1, 300);
      if (random.nextBoolean()) {
        count(payments.pay(request, account, other, amount));
      } else if (count(payments.hold(request, account, amount, Instant.now().plus(HOLD_TIME))) instanceof Outcome.Committed) {
        holdKeys.add(Payments.holdKey(account, request));
        count(payments.capture(request + "-capture", account, request, random.nextLong(amount) + 1, other));
        if (random.nextBoolean()) {
          count(payments.release(request + "-release", account, request));
        }
      }
    }
  }

  /** A read of an overdue hold waits for its end. */
  private void awaitHolds(PiecewiseClient store) throws InterruptedException {
    for (String hold : holdKeys) {
      while (store.get(List.of(hold)).getFirst().isPresent()) {
        Thread.sleep(100);
      }
    }
  }

  private Outcome count(Outcome outcome) {
    committed.addAndGet(outcome instanceof Outcome.Committed ? 1 : 0);
    return outcome;
  }

  private void compare(Books books, PiecewiseClient store) {
    List<String> keys =
        Stream.concat(Stream.of(Payments.BANK), ACCOUNTS.stream())
            .map(account -> Payments.key("balance", account))
            .toList();
    List<Long> live = store.get(keys).stream().map(value -> Long.valueOf(value.orElse("0"))).toList();
    List<Long> booked = keys.stream().map(books::sum).toList();
    if (!live.equals(booked) || live.stream().mapToLong(it -> it).sum() != 0 || books.transactions() != committed.get()) {
      throw new IllegalStateException(
          "%s transactions left %s, but the feed's %d left %s".formatted(committed, live, books.transactions(), booked));
    }
    System.out.println("The books balance: the store and the feed agree on " + committed + " transactions.");
  }
}
