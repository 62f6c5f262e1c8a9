package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.File;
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
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What the tables cost on one of twelve nodes, at 40,000 transfers a second among 100 million
 * accounts. It makes rows of the store's shapes and sizes, on a clock that runs fast.
 *
 * <p>Arguments: an empty folder; {@code ledger}, {@code uniform}, {@code counters} (no id or
 * journal) or {@code large} (one journal entry in 200 has 64 KiB); the seconds to simulate; how
 * much faster to go; the mean seconds between a table's saves; and the seconds that a line of the
 * report covers.
 */
final class TableBenchmark {
  private static final int REPLICAS = 64;
  private static final int ACCOUNTS = 25_000_000;

  /** Each of these is a third of a transfer: one of its three replicas. */
  private static final int APPLIED_PER_SECOND = 10_000;

  private static final int PARTS_IN_A_PACK = 64;
  private static final int PACKS = 128;
  private static final Path PROCESS = Path.of("/proc/self");
  private static final Bytes POSITION = Bytes.of("~position");

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Disk> disks;
  private final String traffic;
  private final int saveSeconds;
  private final long[] saveAt = new long[REPLICAS];
  private final long[] parts = new long[REPLICAS];

  private long slowCalls;
  private long applied;

  private TableBenchmark(DiskStore store, String traffic, int saveSeconds) {
    disks =
        IntStream.range(0, REPLICAS).mapToObj(it -> store.disk("table/" + it, _ -> {})).toList();
    this.traffic = traffic;
    this.saveSeconds = saveSeconds;
    Arrays.setAll(saveAt, _ -> nextSave());
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    int seconds = Integer.parseInt(arguments[2]);
    int haste = Integer.parseInt(arguments[3]);
    int reportSeconds = Integer.parseInt(arguments[5]);
    var settings =
        new RocksStore.Settings(256 << 20, 128 << 20, Duration.ofMillis(1000 / haste), "test");
    Codec codec = Codec.of(List.of(), List.of());
    try (var store = new RocksStore(folder, settings, codec, Throwable::printStackTrace)) {
      openAccounts(store, new RowSorter(folder.resolve("sorting"), REPLICAS, codec));
      var benchmark = new TableBenchmark(store, arguments[1], Integer.parseInt(arguments[4]));
      for (int left = seconds; left > 0; left -= reportSeconds) {
        Duration cpu = cpu();
        long written = bytesWritten(PROCESS);
        long merged = ofMerges(TableBenchmark::bytesWritten);
        long mergeNanos = ofMerges(TableBenchmark::cpuNanos);
        int stretch = Math.min(left, reportSeconds);
        benchmark.run(stretch, haste);
        if (left == stretch) {
          store.awaitSync();
        }
        double transfers = stretch * APPLIED_PER_SECOND / 3.0;
        System.out.printf(
            "%.1f us of CPU and %.0f bytes a transfer, of which merges %.1f and %.0f;"
                + " %d calls over 1 ms; %d MB on disk; %s%n",
            cpu().minus(cpu).toNanos() / 1e3 / transfers,
            (bytesWritten(PROCESS) - written) / transfers,
            (ofMerges(TableBenchmark::cpuNanos) - mergeNanos) / 1e3 / transfers,
            (ofMerges(TableBenchmark::bytesWritten) - merged) / transfers,
            benchmark.slowCalls,
            Arrays.stream(folder.toFile().listFiles()).mapToLong(it -> it.length()).sum() >> 20,
            lineOf(PROCESS.resolve("status"), "RssAnon").replaceAll("\\s+", " "));
      }
    }
  }

  private static void openAccounts(RocksStore store, RowSorter sorter) throws IOException {
    var random = new SplittableRandom(2);
    for (int replica = 0; replica < REPLICAS; replica++) {
      try (RowSorter.Chute rows = sorter.newChute()) {
        for (int account = replica; account < ACCOUNTS; account += REPLICAS) {
          rows.add(replica, row('d', account, 16), random.nextLong(2_000));
        }
      }
      Path sorted = sorter.sort(replica);
      store.adopt("table/" + replica, sorted);
      Files.delete(sorted);
    }
  }

  private void run(int seconds, int haste) {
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
    }
  }

  /** A vote and then a decision. A third of the replicas lead, and so read first. */
  private void part(int replica, List<Disk.Put> rows) {
    if (replica % 3 == 0) {
      rows.forEach(row -> timed(() -> disks.get(replica).get(row.key())));
    }
    Bytes preparedRow = Bytes.of("u").concat(Bytes.ofLong(random.nextInt(4)));
    write(replica, List.of(new Disk.Put(preparedRow, filler(0, 130))));
    var decision = new ArrayList<Disk.Change>(rows);
    if (++parts[replica] % PARTS_IN_A_PACK == 0) {
      Bytes pack = Bytes.of("v").concat(Bytes.ofLong(parts[replica] / PARTS_IN_A_PACK % PACKS));
      decision.add(new Disk.Put(pack, filler(400, 700)));
      decision.add(new Disk.Put(Bytes.of("t").concat(Bytes.ofLong(applied)), filler(1_100, 1_400)));
    }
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
    return applied + (long) (random.nextDouble(0.67, 1.33) * saveSeconds * APPLIED_PER_SECOND);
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

  /** Some bytes that do not compress, and some that do. */
  private Bytes filler(int noise, int zeros) {
    var bytes = new byte[noise];
    random.nextBytes(bytes);
    return Bytes.wrap(Arrays.copyOf(bytes, noise + zeros));
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long ofMerges(ToLongFunction<Path> counter) {
    return Arrays.stream(PROCESS.resolve("task").toFile().listFiles())
        .map(File::toPath)
        .filter(thread -> lineOf(thread.resolve("comm"), "").equals("rocksdb:low"))
        .mapToLong(counter)
        .sum();
  }

  private static long cpuNanos(Path thread) {
    return Long.parseLong(lineOf(thread.resolve("schedstat"), "").replaceAll(" .*", ""));
  }

  private static long bytesWritten(Path task) {
    return Long.parseLong(lineOf(task.resolve("io"), "wchar").replaceAll("\\D", ""));
  }

  /** Empty if its thread has ended. */
  private static String lineOf(Path file, String name) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(name))
          .findFirst()
          .orElseThrow();
    } catch (IOException _) {
      return "";
    }
  }
}
