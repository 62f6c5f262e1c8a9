package dev.piecewise.store.admin;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The heap of each node of a local cluster, in MiB. A node takes {@code initial} as it starts. */
record Heap(long initial, long most) {
  private static final long LEAST = 256;
  private static final long MODEST = 1024;

  /** What nodes may take of a machine's memory. The rest is for the system and for clients. */
  static long usableOf(long machineBytes) {
    return (machineBytes >> 20) * 7 / 8;
  }

  /** What these JVM options say, or else this. */
  Heap overriddenBy(List<String> options) {
    return new Heap(initialIn(options).orElse(initial), mostIn(options).orElse(most));
  }

  static Heap in(List<String> options) {
    return new Heap(0, 0).overriddenBy(options);
  }

  /**
   * This heap, cut down so that so many nodes fit. A third of each one's share is left for RocksDB,
   * buffers and the JVM itself. Sizes that the operator has given stand.
   */
  Heap sharing(long usable, int nodes, int shards, List<String> given) {
    long fitting = Math.min(most, usable / nodes * 2 / 3);
    if (fitting < LEAST && mostIn(given).isEmpty()) {
      throw tooMany(nodes, LEAST * 3 / 2 * nodes, usable);
    }
    long limit = mostIn(given).orElse(Math.max(fitting, initialIn(given).orElse(0L)));
    // A cluster with few shards is a trial, and had better start quickly and stay small.
    long first = shards >= 128 && usable / nodes >= 3 * most / 2 ? initial : MODEST;
    return new Heap(Math.min(first, Math.min(fitting, limit)), limit).overriddenBy(given);
  }

  /** Refuses to start so many more nodes beside those that run, if their heaps do not fit. */
  void requireRoom(long usable, int starting, List<Heap> running) {
    long needed = initial * starting + running.stream().mapToLong(Heap::initial).sum();
    if (needed > usable) {
      throw tooMany(starting + running.size(), needed, usable);
    }
  }

  List<String> options() {
    return List.of("-Xms" + initial + "m", "-Xmx" + most + "m");
  }

  private static Exit tooMany(int nodes, long needed, long usable) {
    return new Exit(
        Exit.BAD_INPUT,
        ("%d nodes need %,d MiB of memory, and this machine has %,d for them: run fewer, or give"
                + " them smaller heaps in PIECEWISE_NODE_OPTIONS.")
            .formatted(nodes, needed, usable));
  }

  private static Optional<Long> initialIn(List<String> options) {
    return lastSize("-Xms|-XX:InitialHeapSize=", options);
  }

  private static Optional<Long> mostIn(List<String> options) {
    return lastSize("-Xmx|-XX:MaxHeapSize=", options);
  }

  private static Optional<Long> lastSize(String flags, List<String> options) {
    Pattern size = Pattern.compile("(?:" + flags + ")([0-9]{1,15})([kmgtKMGT]?)");
    return options.reversed().stream()
        .map(size::matcher)
        .filter(Matcher::matches)
        .findFirst()
        .map(Heap::mebibytes);
  }

  private static long mebibytes(Matcher size) {
    int power = List.of("", "k", "m", "g", "t").indexOf(size.group(2).toLowerCase(Locale.ROOT));
    return (int) Math.scalb(Double.parseDouble(size.group(1)), 10 * (power - 2));
  }
}
