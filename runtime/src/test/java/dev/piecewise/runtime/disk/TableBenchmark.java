package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * What the tables cost on one of twelve nodes, at 40,000 transfers a second among 100 million
 * accounts. It makes rows of the store's shapes and sizes, on a clock that runs fast.
 *
 * <p>Arguments: an empty folder; {@code ledger}, {@code uniform}, {@code counters} (no id or
 * journal) or {@code large} (one journal entry in 200 has 64 KiB); the seconds to simulate; how
 * much faster to go; and the seconds that a vote is kept.
 */
final class TableBenchmark {
  private static final int REPLICAS = 64;
  private static final int ACCOUNTS = 25_000_000;

  /** Each of these is a third of a transfer: one of its three replicas. */
  private static final int APPLIED_PER_SECOND = 10_000;

  private static final int REPORT_SECONDS = 600;
  private static final Bytes POSITION = Bytes.of("~position");

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Disk> disks;
  private final String traffic;
  private final long[] saveAt = new long[REPLICAS];

  private long slowCalls;
  private long applied;

  private TableBenchmark(DiskStore store, String traffic) {
    disks =
        IntStream.range(0, REPLICAS).mapToObj(it -> store.disk("table/" + it, _ -> {})).toList();
    this.traffic = traffic;
    Arrays.setAll(saveAt, _ -> nextSave());
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    int seconds = Integer.parseInt(arguments[2]);
    int haste = Integer.parseInt(arguments[3]);
    var settings =
        new RocksStore.Settings(256 << 20, 128 << 20, Duration.ofMillis(1000 / haste), "test");
    Codec codec = Codec.of(List.of(), List.of());
    try (var store = new RocksStore(folder, settings, codec, Throwable::printStackTrace)) {
      var benchmark = new TableBenchmark(store, arguments[1]);
      benchmark.openAccounts(store);
      for (int left = seconds; left > 0; left -= REPORT_SECONDS) {
        Duration cpu = cpu();
        long written = bytesWritten();
        int stretch = Math.min(left, REPORT_SECONDS);
        benchmark.run(stretch, haste, Integer.parseInt(arguments[4]));
        if (left == stretch) {
          store.awaitSync();
        }
        double transfers = stretch * APPLIED_PER_SECOND / 3.0;
        System.out.printf(
            "%.1f us of CPU and %.0f bytes a transfer; %d calls over 1 ms; %d MB on disk; %s%n",
            cpu().minus(cpu).toNanos() / 1e3 / transfers,
            (bytesWritten() - written) / transfers,
            benchmark.slowCalls,
            Arrays.stream(folder.toFile().listFiles()).mapToLong(it -> it.length()).sum() >> 20,
            lineOf("status", "RssAnon").replaceAll("\\s+", " "));
      }
    }
  }

  private void openAccounts(DiskStore store) throws InterruptedException {
    for (int replica = 0; replica < REPLICAS; replica++) {
      var rows = new ArrayList<Disk.Put>();
      for (int account = replica; account < ACCOUNTS; account += REPLICAS) {
        rows.add(new Disk.Put(row('d', account, 16), filler(2, 10)));
      }
      disks.get(replica).write(rows);
    }
    store.awaitSync();
    for (Duration before = Duration.ZERO; cpu().minus(before).toMillis() > 100; ) {
      before = cpu();
      Thread.sleep(1000);
    }
  }

  private void run(int seconds, int haste, int voteSeconds) {
    long start = System.nanoTime();
    long first = applied;
    slowCalls = 0;
    for (; applied < first + (long) seconds * APPLIED_PER_SECOND; applied++) {
      if (applied % 500 == 0) {
        LockSupport.parkNanos(
            start
                + (applied - first) * 1_000_000_000 / APPLIED_PER_SECOND / haste
                - System.nanoTime());
      }
      for (int side = 0; side < 2; side++) {
        int account = anyAccount();
        part(account % REPLICAS, List.of(new Disk.Put(row('d', account, 16), filler(2, 10))));
      }
      if (!traffic.equals("counters")) {
        int entryBytes = traffic.equals("large") && applied % 200 == 0 ? 64 << 10 : 12;
        part(
            random.nextInt(REPLICAS),
            List.of(
                new Disk.Put(row('d', ~applied, 16), filler(entryBytes, 60)),
                new Disk.Put(row('f', ~applied, 12), filler(16, 20))));
      }
      // Votes go a quarter of their life at a time, on each replica in turn.
      long between = (long) voteSeconds * APPLIED_PER_SECOND / 4 / REPLICAS;
      long second = applied / APPLIED_PER_SECOND - voteSeconds * 7L / 8;
      if (applied % between == 0 && second > 0) {
        Bytes from = vote(Math.max(0, second - voteSeconds / 4 - 1), 0);
        write(
            (int) (applied / between % REPLICAS),
            List.of(new Disk.DeleteRange(from, vote(second, 0))));
      }
    }
  }

  /** A vote and then a decision. A third of the replicas lead, and so read first. */
  private void part(int replica, List<Disk.Put> rows) {
    if (replica % 3 == 0) {
      rows.forEach(row -> timed(() -> disks.get(replica).get(row.key())));
    }
    Bytes preparedRow = Bytes.of("u").concat(Bytes.ofLong(random.nextInt(4)));
    Bytes vote = vote(applied / APPLIED_PER_SECOND, applied);
    write(
        replica,
        List.of(new Disk.Put(vote, filler(0, 14)), new Disk.Put(preparedRow, filler(0, 130))));
    var decision = new ArrayList<Disk.Change>(rows);
    decision.add(new Disk.Delete(preparedRow));
    write(replica, decision);
    if (applied >= saveAt[replica]) {
      saveAt[replica] = nextSave();
      timed(() -> disks.get(replica).sync(applied));
    }
  }

  private void write(int replica, List<? extends Disk.Change> changes) {
    timed(() -> disks.get(replica).write(changes, new Disk.Put(POSITION, applied)));
  }

  private void timed(Runnable call) {
    long start = System.nanoTime();
    call.run();
    slowCalls += System.nanoTime() - start > 1_000_000 ? 1 : 0;
  }

  private long nextSave() {
    return applied + random.nextLong(30 * APPLIED_PER_SECOND, 60 * APPLIED_PER_SECOND);
  }

  /** Ranks that are uniform in their logarithm are close to Zipf's law. */
  private int anyAccount() {
    return traffic.equals("uniform")
        ? random.nextInt(ACCOUNTS)
        : (int) Math.pow(ACCOUNTS, random.nextDouble());
  }

  private static Bytes row(char kind, long number, int nameBytes) {
    long place = new SplittableRandom(number).nextLong();
    ByteBuffer row = ByteBuffer.allocate(7 + nameBytes).put((byte) kind);
    row.putShort((short) (place >>> 58)).putInt((int) place);
    return Bytes.wrap(row.putLong(nameBytes - 1, number).array());
  }

  private Bytes vote(long second, long number) {
    long origin = number == 0 ? 0 : 0x0123_4567_89ab_cdefL * random.nextInt(1, 25);
    ByteBuffer row = ByteBuffer.allocate(25).put((byte) 'v');
    return Bytes.wrap(row.putLong(second).putLong(origin).putLong(number).array());
  }

  /** Some bytes that do not compress, and some that do. */
  private Bytes filler(int noise, int zeros) {
    var bytes = new byte[noise];
    random.nextBytes(bytes);
    return Bytes.wrap(Arrays.copyOf(bytes, noise + zeros));
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long bytesWritten() throws IOException {
    return Long.parseLong(lineOf("io", "wchar").replaceAll("\\D", ""));
  }

  private static String lineOf(String file, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(name))
        .findFirst()
        .orElseThrow();
  }
}
