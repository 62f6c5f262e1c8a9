package dev.piecewise.store.node;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeObserver;
import dev.piecewise.runtime.disk.ReadProbe;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.HealthMonitor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures what no machine can, and gives it to the node's {@link HealthMonitor} each second.
 * Stalls are measured as jHiccup does, by how late an idle thread wakes. A scheduler wakes such a
 * thread promptly however busy the others are.
 */
final class LoadSampler implements NodeObserver, AutoCloseable {
  static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration NAP = Duration.ofMillis(10);

  /**
   * A leader needs its processor for the request, for its own sync, and for a follower's answer.
   */
  static final int TURNS_FOR_A_VOTE = 3;

  /** By shard, since the last report. */
  private final Map<String, AtomicLong> requests = new ConcurrentHashMap<>();

  private final AtomicLong quickestSyncNanos = new AtomicLong(Long.MAX_VALUE);
  private Thread thread;
  private Thread reader;

  /** That of the last period, or 0 if it had no sync. */
  private int syncMillis;

  private volatile int readMillis;

  void start(Node node, Path folder) {
    var warmth = new Warmth(node, JitWarmup.wasBusy(folder));
    var probe = new ReadProbe(folder.resolve("table"));
    reader = Thread.ofPlatform().daemon().name("read-probe").start(() -> probeReads(probe));
    thread = Thread.ofPlatform().daemon().name("load-sampler").start(() -> run(node, warmth));
  }

  @Override
  public void observe(Object subject, Object event) {
    if (subject instanceof Ref<?> shard && event instanceof Shard.Request) {
      requests.computeIfAbsent(shard.name(), _ -> new AtomicLong()).incrementAndGet();
    }
  }

  @Override
  public void logSynced(long nanos) {
    quickestSyncNanos.accumulateAndGet(nanos, Math::min);
  }

  private void run(Node node, Warmth warmth) {
    try {
      for (int stallMillis = 0; ; stallMillis = watchForStalls()) {
        node.send(
            HealthMonitor.at(node.id()),
            new HealthMonitor.Measured(
                TURNS_FOR_A_VOTE * stallMillis,
                takeSyncMillis() + readMillis,
                warmth.isReached(),
                takeRequests()));
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** A read may never return, so this has a thread of its own, which nothing waits for. */
  private void probeReads(ReadProbe probe) {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        readMillis = (int) probe.quickestRead().toMillis();
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /**
   * Returns the mean wait of an input that came at any moment of the period. A wait for one or two
   * other threads' turns is no stall.
   */
  private static int watchForStalls() throws InterruptedException {
    long began = System.nanoTime();
    long now = began;
    double waitedNanos = 0;
    while (now - began < PERIOD.toNanos()) {
      long due = now + NAP.toNanos();
      Thread.sleep(NAP);
      now = System.nanoTime();
      double stallNanos = now - due > NAP.toNanos() ? (double) (now - due) : 0;
      waitedNanos += stallNanos * stallNanos / 2;
    }
    return (int) (Math.min(waitedNanos / (now - began), (double) PERIOD.toNanos()) / 1e6);
  }

  /** An idle node syncs about once a second, so a period without a sync repeats the one before. */
  private int takeSyncMillis() {
    long nanos = quickestSyncNanos.getAndSet(Long.MAX_VALUE);
    int before = syncMillis;
    syncMillis = nanos == Long.MAX_VALUE ? 0 : (int) Duration.ofNanos(nanos).toMillis();
    return nanos == Long.MAX_VALUE ? before : syncMillis;
  }

  private List<DirectoryProtocol.ShardLoad> takeRequests() {
    return requests.entrySet().stream()
        .map(
            it ->
                new DirectoryProtocol.ShardLoad(
                    ReplicaGroup.idOf(it.getKey()), it.getValue().getAndSet(0)))
        .filter(it -> it.requests() > 0)
        .toList();
  }

  @Override
  public void close() {
    if (thread != null) {
      reader.interrupt();
      thread.interrupt();
      try {
        thread.join();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
