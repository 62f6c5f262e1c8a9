package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.Habit.command;
import static dev.piecewise.audit.history.Habit.multi;

import dev.piecewise.audit.wire.Reply;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Many clients at once on an empty store, and the reading back of all that they did. */
public final class Workload implements AutoCloseable {
  private static final int LIST_CLIENTS = 16;
  private static final int TELLERS = 8;
  private static final int ACTS_PER_CONNECTION = 50;
  private static final int BATCH = 200;
  private static final Duration REST = Duration.ofMillis(2);
  private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(20);

  /** Most clients soon leave a silent node, so that work goes on elsewhere during a fault. */
  private static final Duration HASTY = Duration.ofMillis(400);

  /** The others stay, to hear what it says in the end. */
  private static final Duration PATIENT = Duration.ofSeconds(20);

  private final Recorder recorder;
  private final Duration limit;
  private final Names names = new Names();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<Void>> clients = new ArrayList<>();
  private volatile boolean stopping;

  /** Where it needs an answer, it asks again until {@code limit} has passed, and then throws. */
  public Workload(Recorder recorder, Duration limit) {
    this.recorder = recorder;
    this.limit = limit;
  }

  /** Opens the accounts and starts the clients. */
  public void start(long seed) throws IOException, InterruptedException {
    var opening = new ArrayList<>(List.of("TXN", names.newId(), "SET", Names.WORD, "word,"));
    for (String account : Names.ACCOUNTS) {
      opening.addAll(List.of("ADD", account, Integer.toString(Teller.LARGEST_AMOUNT)));
    }
    insist(0, () -> List.of(opening));

    var seeds = new SplittableRandom(seed);
    for (int each = 0; each < LIST_CLIENTS + TELLERS; each++) {
      var random = seeds.split();
      Habit habit =
          each < TELLERS ? new Teller(recorder, names, random) : new ListClient(names, random);
      launch(habit, () -> random.nextInt(recorder.nodeCount()), each % 4 == 0 ? PATIENT : HASTY);
    }
    for (int node = 0; node < recorder.nodeCount(); node++) {
      int home = node;
      launch(new ListClient(names, seeds.split())::glance, () -> home, HASTY);
    }
  }

  /** Returns when no client is left, and throws if one had broken down. */
  public void stop() throws InterruptedException, ExecutionException {
    stopping = true;
    for (Future<Void> client : clients) {
      client.get();
    }
  }

  /** Writes to every list and account, which cannot succeed if one was left locked. */
  public void writeEverything(int node) throws IOException, InterruptedException {
    for (List<String> keys : batches(names.lists())) {
      insist(
          node,
          () -> multi(keys.stream().map(k -> List.of("APPEND", k, names.newElement())).toList()));
    }
    var touch = new ArrayList<>(List.of("TXN", names.newId()));
    Names.ACCOUNTS.forEach(account -> touch.addAll(List.of("ADDMIN", account, "0", "0")));
    insist(node, () -> List.of(touch));
  }

  /** Asks one node for the outcome of every id and the value of every key. */
  public void readEverything(int node) throws IOException, InterruptedException {
    for (List<String> ids : batches(names.ids())) {
      insist(node, () -> ids.stream().map(id -> List.of("TXN.STATUS", id)).toList());
      insist(node, () -> List.of(command("MGET", ids.stream().map(Names::receipt).toList())));
    }
    for (List<String> keys : batches(names.lists())) {
      insist(node, () -> List.of(command("MGET", keys)));
    }
    insist(node, () -> List.of(command("MGET", Names.ACCOUNTS)));
  }

  @Override
  public void close() {
    stopping = true;
    threads.close();
  }

  private void launch(Habit habit, IntSupplier node, Duration patience) {
    Callable<Void> client =
        () -> {
          while (!stopping) {
            visit(habit, node.getAsInt(), patience);
          }
          return null;
        };
    clients.add(threads.submit(client));
  }

  private void visit(Habit habit, int node, Duration patience) throws InterruptedException {
    try (var connection = recorder.connect(node, patience)) {
      for (int each = 0; each < ACTS_PER_CONNECTION && !stopping; each++) {
        habit.act(connection);
        Thread.sleep(REST);
      }
    } catch (IOException _) {
      // The history has whatever was left unanswered.
      Thread.sleep(REST_AFTER_FAILURE);
    }
  }

  private void insist(int node, Supplier<List<List<String>>> commands)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    try (var connection = recorder.connect(node, limit)) {
      while (connection.pipeline(commands.get()).stream().anyMatch(Reply::asksAgain)) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException("node " + node + " still does not serve " + commands.get());
        }
        Thread.sleep(REST_AFTER_FAILURE);
      }
    }
  }

  private static List<List<String>> batches(List<String> all) {
    return all.stream().gather(Gatherers.windowFixed(BATCH)).toList();
  }
}
