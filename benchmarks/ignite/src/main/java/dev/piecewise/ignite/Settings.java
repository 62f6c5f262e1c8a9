package dev.piecewise.ignite;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** What can be tuned. The defaults are the best that journal/ignite.md found. */
final class Settings {
  static final String HOST = "127.0.0.1";

  /** Where the application's code runs. */
  enum Client {
    /** In the servers' own processes, which saves a hop. */
    EMBEDDED,
    THICK,
    THIN
  }

  enum Locking {
    /** Locks the keys in one order, and reads them under the locks. */
    PESSIMISTIC,
    /** Serializable, and tried again after a conflict. */
    OPTIMISTIC
  }

  @Option(names = "--nodes", description = "Server processes.")
  int nodes = 3;

  @Option(names = "--partitions", description = "Each has a primary and two backups.")
  int partitions = 32;

  @Option(names = "--client", description = "One of ${COMPLETION-CANDIDATES}.")
  Client client = Client.EMBEDDED;

  @Option(names = "--doors", description = "Processes that take requests.")
  int doors = 1;

  @Option(names = "--threads", description = "Transactions in progress at each door.")
  int threads = 32;

  /**
   * Several times faster: 4,045 transfers a second with two batches at once, where the best run
   * without had 1,025. It is off since a request is then no longer a transaction of its own, and
   * all writes need one door. Turn it on to see the best that an application can get from Ignite.
   * See journal/ignite.md.
   */
  @Option(names = "--batch", description = "The most transfers that share a transaction.")
  int batch = 1;

  @Option(names = "--locking", description = "One of ${COMPLETION-CANDIDATES}.")
  Locking locking = Locking.PESSIMISTIC;

  @Option(names = "--stripes", description = "Each server's threads for cache messages and syncs.")
  int stripes = 32;

  @Option(names = "--checkpoint", description = "Time between checkpoints.", defaultValue = "180s")
  Duration checkpoint;

  @Option(names = "--segment", description = "MiB in a segment of the WAL.")
  int segmentMebibytes = 64;

  /**
   * Saves copying the WAL's segments. It is off since it showed no gain: one run with it and
   * segments of 256 MiB had 924 transfers a second, against 1,025. Turn it on to tune Ignite for
   * another disk. See journal/ignite.md.
   */
  @Option(names = "--no-archive", description = "Leaves full segments where they are.")
  boolean noArchive;

  /**
   * Its gain was not measured, and no journal entry covers it. No reason for leaving it off is
   * recorded either. Turn it on to compare with Ignite as it comes.
   */
  @Option(names = "--async-files", description = "Ignite's default, in place of plain channels.")
  boolean asyncFiles;

  @Option(names = "--group-nanos", description = "How long a sync waits for company.")
  long groupNanos = 1_000;

  /**
   * Gains no speed, so it is off. Turn it on to measure as if on a slower disk, or with data in
   * memory, as journal/ignite.md did with 1 ms. Its effect alone was not measured.
   */
  @Option(names = "--sync-delay", description = "Added to each sync.", defaultValue = "0ms")
  Duration syncDelay;

  @Option(names = "--priming", description = "Closed-loop load, for the JIT.", defaultValue = "45s")
  Duration priming;

  @Option(names = "--java", description = "An option for the JVMs, in place of G1.")
  List<String> javaOptions = List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20");

  @Option(names = "--port", description = "The first of 400 ports.")
  int port = 25_000;

  /** The servers come first, and then any clients. */
  int processes() {
    return client == Client.EMBEDDED ? nodes : nodes + doors;
  }

  boolean hasDoor(int process) {
    return process >= processes() - doors;
  }

  List<InetSocketAddress> doorAddresses() {
    return IntStream.range(0, processes()).filter(this::hasDoor).mapToObj(this::door).toList();
  }

  InetSocketAddress door(int process) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port + process);
  }

  int discoveryPort(int process) {
    return port + 100 + process;
  }

  int communicationPort(int process) {
    return port + 200 + process;
  }

  int thinPort(int process) {
    return port + 300 + process;
  }
}
