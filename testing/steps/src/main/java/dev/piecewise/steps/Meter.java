package dev.piecewise.steps;

import com.sun.management.ThreadMXBean;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Charges one thread's time and allocation to one kind of work at a time, while it is on. */
final class Meter {
  static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** A longer span is a collection or a lost core, and neither is the step's fault. */
  private static final long LONGEST_SPAN_NANOS = 300_000;

  /** The totals of one kind of work. */
  static final class Kind {
    long count;
    long bytes;
    private long nanos;
    private long allocated;
  }

  /** The kinds of one component. */
  static final class Group {
    private final Map<String, Kind> byName = new TreeMap<>();
    private final IdentityHashMap<Object, Kind> byType = new IdentityHashMap<>();

    Kind named(String name) {
      return byName.computeIfAbsent(name, _ -> new Kind());
    }

    private Kind of(Object input) {
      if (input instanceof String name) {
        return named(name);
      }
      return byType.computeIfAbsent(
          input instanceof Enum<?> ? input : input.getClass(),
          type -> named(type.toString().replaceAll(".*\\.", "").replace('$', '.')));
    }

    Kind total() {
      var sum = new Kind();
      for (Kind kind : byName.values()) {
        sum.count += kind.count;
        sum.bytes += kind.bytes;
        sum.nanos += kind.nanos;
        sum.allocated += kind.allocated;
      }
      return sum;
    }
  }

  private final Map<String, Group> groups = new TreeMap<>();
  private final long[] nanos = new long[4];
  private final long[] allocated = new long[4];
  private final long overheadNanos = overheadNanos();
  private int depth;
  private long since;
  private long allocatedSince;
  boolean on;

  Group group(String name) {
    return groups.computeIfAbsent(name, _ -> new Group());
  }

  void reset() {
    for (Group group : groups.values()) {
      group.byName.clear();
      group.byType.clear();
    }
  }

  /** Opens a span. The span around it is not charged for it. */
  void begin() {
    if (on) {
      charge();
      depth++;
      nanos[depth] = 0;
      allocated[depth] = 0;
    }
  }

  /**
   * Closes the innermost span.
   *
   * @param input its type names the kind, unless it is a string
   */
  void end(Group group, Object input, long bytes) {
    if (on) {
      charge();
      Kind kind = group.of(input);
      kind.count++;
      kind.bytes += bytes;
      kind.nanos += nanos[depth];
      kind.allocated += allocated[depth];
      depth--;
      since = System.nanoTime();
    }
  }

  void count(Group group, String name, long times) {
    if (on) {
      group.named(name).count += times;
    }
  }

  private void charge() {
    long now = System.nanoTime();
    long allocatedNow = THREADS.getCurrentThreadAllocatedBytes();
    nanos[depth] += Math.min(now - since, LONGEST_SPAN_NANOS) - overheadNanos;
    allocated[depth] += allocatedNow - allocatedSince;
    since = now;
    allocatedSince = allocatedNow;
  }

  private static long overheadNanos() {
    long least = Long.MAX_VALUE;
    for (int round = 0; round < 200; round++) {
      long start = System.nanoTime();
      long end = start;
      for (int call = 0; call < 1000; call++) {
        var _ = THREADS.getCurrentThreadAllocatedBytes();
        end = System.nanoTime();
      }
      least = Math.min(least, (end - start) / 1000);
    }
    return least;
  }

  void print(PrintStream out, double commits, boolean detail) {
    out.printf(
        "%-58s %8s %8s %8s %9s %8s%n",
        "For one commit", "count", "ns each", "µs", "allocated", "bytes");
    groups.forEach(
        (name, group) -> {
          boolean countsOnly = group.total().nanos == 0;
          if (detail || (countsOnly && !name.equals(VirtualCluster.MARKS))) {
            group.byName.entrySet().stream()
                .sorted(Comparator.comparingLong(it -> -it.getValue().nanos))
                .forEach(it -> printRow(out, name + ": " + it.getKey(), it.getValue(), commits));
          }
          if (!countsOnly) {
            printRow(out, name + ", in all", group.total(), commits);
          }
        });
  }

  private static void printRow(PrintStream out, String name, Kind kind, double commits) {
    if (kind.count / commits >= 0.005 || kind.nanos / commits > 50) {
      out.printf(
          "%-58.58s %8.2f %8d %8.2f %9.0f %8.0f%n",
          name,
          kind.count / commits,
          kind.nanos / kind.count,
          kind.nanos / commits / 1e3,
          kind.allocated / commits,
          kind.bytes / commits);
    }
  }
}
