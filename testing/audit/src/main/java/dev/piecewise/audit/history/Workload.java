package dev.piecewise.audit.history;

import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Many clients at once, and the reading back of all that they did. It saves a {@link HistoryFile}
 * for each {@link Round}, and keeps no exchange in memory.
 */
public final class Workload implements AutoCloseable {
  /** Bounds the memory that it takes to check a round. */
  private static final int EXCHANGES_PER_ROUND = 200_000;

  private static final int ROUNDS_READ_AT_ONCE = 4;
  private static final Duration POLL = Duration.ofMillis(100);

  private record Saved(Round round, HistoryFile file, AtomicLong exchanges) {}

  private interface Errand {
    void run(Round round) throws IOException, InterruptedException;
  }

  private final Map<Integer, InetSocketAddress> nodes;
  private final Stopwatch clock;
  private final Path folder;
  private final Duration limit;

  /** Fresh even when the seed is not, since the cluster may hold the keys of earlier runs. */
  private final String run = Integer.toString(new SecureRandom().nextInt(1 << 25), 36);

  private final List<Saved> rounds = new CopyOnWriteArrayList<>();
  private final AtomicLong commits = new AtomicLong();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<Void>> clients = new ArrayList<>();
  private volatile boolean stopping;

  /**
   * Where it needs an answer, it asks again until {@code limit} has passed, and then throws.
   *
   * @param nodes each node's address by its id. The clients follow changes to this map
   */
  public Workload(
      Map<Integer, InetSocketAddress> nodes, Stopwatch clock, Path folder, Duration limit) {
    this.nodes = nodes;
    this.clock = clock;
    this.folder = folder;
    this.limit = limit;
  }

  /** Starts so many crowds of clients, each on keys of its own. */
  public void start(long seed, int crowds) throws IOException, InterruptedException {
    var seeds = new SplittableRandom(seed);
    for (int each = 0; each < crowds; each++) {
      Saved first = newRound();
      first.round().open(first.round().recorder().nodes().getFirst());
      var contendingClients = new ContendingClients(first.round(), () -> stopping);
      contendingClients.clients(seeds).forEach(client -> clients.add(threads.submit(client)));
      var readerSeeds = seeds.split();
      clients.add(threads.submit(() -> usher(contendingClients, first, readerSeeds)));
    }
  }

  /** How many times an {@code EXEC} has succeeded so far. */
  public long commits() {
    return commits.get();
  }

  /** Returns when no client is left, and throws if one had broken down. */
  public void stop() throws IOException, InterruptedException {
    stopping = true;
    await(clients);
  }

  /** Writes to every list and account, which cannot succeed if one was left locked. */
  public void writeEverything(int node) throws IOException, InterruptedException {
    inEveryRound(round -> round.writeEverything(node));
  }

  /** Asks one node for the outcome of every id and the value of every key. */
  public void readEverything(int node) throws IOException, InterruptedException {
    inEveryRound(round -> round.readEverything(node));
  }

  /** Completes the files. */
  @Override
  public void close() throws IOException {
    stopping = true;
    threads.close();
    for (Saved each : rounds) {
      each.file().close();
    }
  }

  /** Gives each node its readers, and moves a crowd on whenever its round is full. */
  private Void usher(ContendingClients contendingClients, Saved first, SplittableRandom seeds)
      throws IOException, InterruptedException {
    var served = new HashSet<Integer>();
    var readers = new ArrayList<Future<Void>>();
    for (Saved current = first; !stopping; Thread.sleep(POLL)) {
      for (int node : nodes.keySet()) {
        if (served.add(node)) {
          contendingClients
              .readersAt(node, seeds)
              .forEach(reader -> readers.add(threads.submit(reader)));
        }
      }
      if (current.exchanges().get() >= EXCHANGES_PER_ROUND) {
        current = newRound();
        open(current.round());
        contendingClients.moveTo(current.round());
      }
    }
    await(readers);
    return null;
  }

  /** Through any node, for as long as faults may be in the way. */
  private void open(Round round) throws IOException, InterruptedException {
    for (int tries = 0; ; tries++) {
      boolean lastChance = stopping;
      try {
        List<Integer> ids = round.recorder().nodes();
        round.open(ids.get(tries % ids.size()));
        return;
      } catch (IOException failure) {
        if (lastChance) {
          throw failure;
        }
        Thread.sleep(POLL);
      }
    }
  }

  private synchronized Saved newRound() throws IOException {
    int number = rounds.size();
    var file =
        new HistoryFile(folder.resolve("round-%04d%s".formatted(number, HistoryFile.ENDING)));
    var exchanges = new AtomicLong();
    var recorder =
        new Recorder(
            nodes,
            clock,
            exchange -> {
              file.add(exchange);
              exchanges.incrementAndGet();
              if (exchange.reply() instanceof Reply.Sequence && exchange.verb().equals("EXEC")) {
                commits.incrementAndGet();
              }
            });
    var names = new Names(run + "." + number + "/");
    rounds.add(new Saved(new Round(names, recorder, limit), file, exchanges));
    return rounds.getLast();
  }

  private void inEveryRound(Errand errand) throws IOException, InterruptedException {
    try (var readers = Executors.newFixedThreadPool(ROUNDS_READ_AT_ONCE)) {
      var errands = new ArrayList<Future<Void>>();
      for (Saved each : rounds) {
        Callable<Void> task =
            () -> {
              errand.run(each.round());
              return null;
            };
        errands.add(readers.submit(task));
      }
      try {
        await(errands);
      } finally {
        errands.forEach(each -> each.cancel(false));
      }
    }
  }

  private static void await(List<Future<Void>> tasks) throws IOException, InterruptedException {
    try {
      for (Future<Void> task : tasks) {
        task.get();
      }
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException(failure.getCause());
    }
  }
}
