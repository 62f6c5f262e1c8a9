package dev.piecewise.store.proof.load;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ReplyShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/** The benchmark's ledger, offered open-loop to a {@link VirtualCluster}. */
final class Bank {
  private static final int ACCOUNTS = 100_000;
  private static final long STEP_MICROS = 200;
  private static final Bytes ENTRY = Bytes.of("x".repeat(64));

  final VirtualCluster cluster;
  final Processors processors;
  final Clients clients;
  double readsPerTransfer = 0.25;
  boolean creditsFirst;

  private final SplittableRandom random = new SplittableRandom(2);
  private final double[] weightUpTo = new double[ACCOUNTS];
  private final List<Clients.Wish> wishes = new ArrayList<>();
  private final List<Clients.Wish> snapshots = new ArrayList<>();
  private double transfersPerSecond;
  private double nextMicros;

  Bank(double slowness, double skew) {
    this(slowness, skew, 0);
  }

  /** So many of the hottest accounts begin with nothing. */
  Bank(double slowness, double skew, int emptyAccounts) {
    var cells = new HashMap<Bytes, VersionedValue>();
    for (int rank = 0; rank < ACCOUNTS; rank++) {
      // A busy account has wandered by about this much after half a minute of the benchmark.
      long drift = (long) (20_000 * random.nextDouble(2) * Math.pow(rank + 1, -skew / 2));
      long balance = random.nextInt(2_001) + (skew > 0 ? drift : 0);
      cells.put(
          account(rank),
          VersionedValue.ABSENT.holding(Decimal.format(rank < emptyAccounts ? 0 : balance)));
      weightUpTo[rank] = Math.pow(rank + 1, -skew) + (rank == 0 ? 0 : weightUpTo[rank - 1]);
    }
    cluster = new VirtualCluster(slowness, cells);
    processors = cluster.processors;
    // The benchmark opens more connections as its rate rises.
    clients = new Clients(processors, Math.max(2, (int) (32 / slowness)));
    processors.runFor(100);
  }

  /** Offers transfers, and their reads, for a while. Returns when it began, in ms. */
  long run(double perSecond, long millis) {
    long fromMillis = processors.nowMicros / 1_000;
    transfersPerSecond = perSecond;
    nextMicros = (double) processors.nowMicros;
    for (long micros = 0; micros < 1_000 * millis; micros += STEP_MICROS) {
      processors.after(micros, this::step);
    }
    processors.runFor(millis);
    return fromMillis;
  }

  /** Of the requests that were due in that time. One without an answer is infinitely slow. */
  double waitMillis(double quantile, long fromMillis, long forMillis) {
    long[] waits =
        wishes.stream()
            .filter(it -> isWithin(it.dueMicros, fromMillis, forMillis))
            .mapToLong(it -> it.waitMicros)
            .sorted()
            .toArray();
    long micros = waits[(int) (quantile * (waits.length - 1))];
    return micros == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : micros / 1e3;
  }

  /** The transfers that got their answers in that time, for each second. */
  double answeredPerSecond(long fromMillis, long forMillis) {
    return wishes.stream()
            .filter(it -> it.call instanceof Call.Concurrent && it.waitMicros != Long.MAX_VALUE)
            .filter(it -> isWithin(it.dueMicros + it.waitMicros, fromMillis, forMillis))
            .count()
        * 1e3
        / forMillis;
  }

  /** Has {@code MGET}s of so many accounts offered during the next run, at even intervals. */
  void offerSnapshots(int perSecond, int accounts, long millis) {
    for (long micros = 0; micros < 1_000 * millis; micros += 1_000_000 / perSecond) {
      List<Op> reads = Stream.generate(this::draw).limit(accounts).<Op>map(Op.Get::new).toList();
      var wish =
          new Clients.Wish(
              new Call.Data(reads, ReplyShape.FIRST_VALUE), processors.nowMicros + micros);
      snapshots.add(wish);
      processors.after(micros, () -> clients.offer(wish));
    }
  }

  /** From now on, also offers transactions that do this to each of so many accounts. */
  SideClients offerBeside(String name, int perSecond, int accounts, Function<Bytes, Op> op) {
    return new SideClients(
        processors,
        name,
        perSecond,
        () -> new Command.Run(Stream.generate(this::draw).limit(accounts).map(op).toList()));
  }

  double longestSnapshotMillis() {
    return snapshots.stream().mapToLong(it -> it.waitMicros).max().orElse(0) / 1e3;
  }

  int hottestLeader() {
    return cluster.ownerOf(account(0)).nodes().getFirst();
  }

  private static boolean isWithin(long micros, long fromMillis, long forMillis) {
    return micros / 1_000 >= fromMillis && micros / 1_000 < fromMillis + forMillis;
  }

  private void step() {
    while (nextMicros <= (double) processors.nowMicros) {
      boolean read = random.nextDouble(1 + readsPerTransfer) >= 1;
      Call call =
          read ? new Call.Data(List.of(new Op.Get(draw())), ReplyShape.FIRST_VALUE) : transfer();
      wishes.add(new Clients.Wish(call, (long) nextMicros));
      clients.offer(wishes.getLast());
      nextMicros += 1e6 * random.nextExponential() / transfersPerSecond / (1 + readsPerTransfer);
    }
    clients.flush();
  }

  private Call transfer() {
    Bytes from = draw();
    Bytes to = draw();
    if (cluster.ownerOf(from).equals(cluster.ownerOf(to))) {
      return transfer();
    }
    String id = "t" + wishes.size();
    long amount = 1L + random.nextInt(100);
    Op debit = new Op.Add(from, -amount, 0);
    Op credit = new Op.Add(to, amount);
    Op entry = new Op.Set(Bytes.of("j:{" + id + "}"), ENTRY);
    List<Op> ops = creditsFirst ? List.of(credit, debit, entry) : List.of(debit, credit, entry);
    return new Call.Concurrent(new RunOnce(Bytes.of(id), RunOnce.NO_DEADLINE, ops));
  }

  private Bytes draw() {
    int place = Arrays.binarySearch(weightUpTo, random.nextDouble(weightUpTo[ACCOUNTS - 1]));
    return account(Math.abs(place + 1));
  }

  private static Bytes account(int rank) {
    return Bytes.of("account:" + rank);
  }
}
