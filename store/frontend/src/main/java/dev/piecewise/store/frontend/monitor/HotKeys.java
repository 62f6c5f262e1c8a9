package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The keys that a node has seen most of in the last 30 to 60 seconds. Each thread counts by itself,
 * with the summary of Misra and Gries (1982). So a count may be too low, by 0.2% of all that the
 * thread has counted, but is never too high.
 */
public final class HotKeys {
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** How many keys a node reports. */
  public static final int REPORTED = 100;

  /**
   * One key's counts on one node.
   *
   * @param hex the key
   * @param requests the operations on it that this node's clients sent
   * @param waits how often a request queued for it, in the shards that this node leads
   */
  public record Key(String hex, long requests, long waits) {
    public static final Comparator<Key> BUSIEST_FIRST =
        Comparator.comparingLong((Key key) -> -key.requests - key.waits).thenComparing(Key::hex);

    public Key plus(Key same) {
      return new Key(hex, requests + same.requests, waits + same.waits);
    }
  }

  /** The reply to {@code PIECEWISE HOTKEYS}. */
  public record Report(List<Key> keys) {}

  private final List<Summary> summaries = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // A process may run several nodes.
  private final ThreadLocal<Summary> own = ThreadLocal.withInitial(this::newSummary);

  private Summary newSummary() {
    var summary = new Summary();
    summaries.add(summary);
    return summary;
  }

  void requested(List<? extends Op> ops, long nowNanos) {
    Summary summary = own.get();
    synchronized (summary) {
      FrequentKeys keys = summary.at(nowNanos);
      for (Op op : ops) {
        keys.count(op.key(), 1, 0);
      }
    }
  }

  void waitedFor(Bytes key, long nowNanos) {
    Summary summary = own.get();
    synchronized (summary) {
      summary.at(nowNanos).count(key, 0, 1);
    }
  }

  public Report report(long nowNanos) {
    var keys = new HashMap<Bytes, Key>();
    for (Summary summary : summaries) {
      for (FrequentKeys.Tally tally : summary.tallies(nowNanos)) {
        String hex = HexFormat.of().formatHex(tally.key().unwrap());
        keys.merge(tally.key(), new Key(hex, tally.requests(), tally.waits()), Key::plus);
      }
    }
    return new Report(keys.values().stream().sorted(Key.BUSIEST_FIRST).limit(REPORTED).toList());
  }

  private static final class Summary {
    private FrequentKeys current = new FrequentKeys();
    private List<FrequentKeys.Tally> previous = List.of();
    private long window = Long.MIN_VALUE;

    FrequentKeys at(long nowNanos) {
      long now = Math.floorDiv(nowNanos, WINDOW_NANOS);
      if (now > window) {
        previous = now == window + 1 ? current.tallies() : List.of();
        current = new FrequentKeys();
        window = now;
      }
      return current;
    }

    synchronized List<FrequentKeys.Tally> tallies(long nowNanos) {
      List<FrequentKeys.Tally> latest = at(nowNanos).tallies();
      return Stream.concat(previous.stream(), latest.stream()).toList();
    }
  }
}
