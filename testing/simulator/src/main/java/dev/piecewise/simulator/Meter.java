package dev.piecewise.simulator;

import com.sun.management.ThreadMXBean;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts each kind of work, and can charge the thread's real time and allocation to one kind at a
 * time. It has no effect on a run.
 */
public final class Meter {
  public static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** A longer span is a collection or a lost core, and neither is the step's fault. */
  private static final long LONGEST_SPAN_NANOS = 300_000;

  /** The totals of one kind of work. */
  public static final class Kind {
    public long count;
    public long bytes;
    private long nanos;
    private long allocated;
  }

  /** The kinds of one component. */
  public static final class Group {
    private final Map<String, Kind> byName = new TreeMap<>();
    private final IdentityHashMap<Object, Kind> byType = new IdentityHashMap<>();

    public Kind named(String name) {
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

    public Kind total() {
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
  public final Group counts = group("counts");
  public final Group marks = group("marks");
  public final Group encoding = group("encode");
  public final Group decoding = group("decode");
  public final Group disks = group("disk");
  final Group harness = group("harness");
  private final long[] nanos = new long[4];
  private final long[] allocated = new long[4];

  /** -1 until it is needed, since to measure it takes a while. */
  private long overheadNanos = -1;

  private int depth;
  private long since;
  private long allocatedSince;
  private boolean isCounting;
  private boolean isTiming;

  /** From now on it only counts, which is cheap. */
  public void count() {
    isCounting = true;
  }

  public void time() {
    overheadNanos = overheadNanos < 0 ? overheadNanos() : overheadNanos;
    isCounting = true;
    isTiming = true;
  }

  public void stop() {
    isCounting = false;
    isTiming = false;
  }

  boolean isTiming() {
    return isTiming;
  }

  public Group group(String name) {
    return groups.computeIfAbsent(name, _ -> new Group());
  }

  public void reset() {
    for (Group group : groups.values()) {
      group.byName.clear();
      group.byType.clear();
    }
  }

  /** Opens a span. The span around it is not charged for it. */
  public void begin() {
    if (isTiming) {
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
  public void end(Group group, Object input, long bytes) {
    if (isTiming) {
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

  void count(Group group, Object input, long times) {
    if (isCounting) {
      group.of(input).count += times;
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

  public void print(PrintWriter out, double commits, boolean detail) {
    out.printf(
        "%-58s %8s %8s %8s %9s %8s%n",
        "For one commit", "count", "ns each", "µs", "allocated", "bytes");
    groups.forEach(
        (name, group) -> {
          boolean countsOnly = group.total().nanos == 0;
          if (detail || (countsOnly && group != marks)) {
            group.byName.entrySet().stream()
                .sorted(Comparator.comparingLong(it -> -it.getValue().nanos))
                .forEach(it -> printRow(out, name + ": " + it.getKey(), it.getValue(), commits));
          }
          if (!countsOnly) {
            printRow(out, name + ", in all", group.total(), commits);
          }
        });
    out.flush();
  }

  private static void printRow(PrintWriter out, String name, Kind kind, double commits) {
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
