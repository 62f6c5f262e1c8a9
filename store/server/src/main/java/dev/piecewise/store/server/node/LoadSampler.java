package dev.piecewise.store.server.node;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeObserver;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.placement.DirectoryProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures how the node fares, and gives its agent a {@link DirectoryProtocol.LoadReport} each
 * second. Stalls are measured as jHiccup does, by how late an idle thread wakes. A scheduler wakes
 * such a thread promptly however busy the others are.
 */
final class LoadSampler implements NodeObserver, AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration NAP = Duration.ofMillis(10);

  /** By shard, since the last report. */
  private final Map<String, AtomicLong> requests = new ConcurrentHashMap<>();

  private final AtomicLong quickestSyncNanos = new AtomicLong(Long.MAX_VALUE);
  private Thread thread;

  /** That of the last period which had a sync. */
  private int syncMillis;

  void start(Node node) {
    thread = Thread.ofPlatform().daemon().name("load-sampler").start(() -> run(node));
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

  private void run(Node node) {
    try {
      while (true) {
        int stalledPercent = watchForStalls();
        node.send(
            DirectoryProtocol.HOST.at(node.id()),
            new DirectoryProtocol.LoadReport(
                node.id(), stalledPercent, takeSyncMillis(), takeRequests()));
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** A wait for one or two other threads' turns is no stall. */
  private static int watchForStalls() throws InterruptedException {
    long began = System.nanoTime();
    long now = began;
    long stalledNanos = 0;
    while (now - began < PERIOD.toNanos()) {
      long due = now + NAP.toNanos();
      Thread.sleep(NAP);
      now = System.nanoTime();
      stalledNanos += now - due > NAP.toNanos() ? now - due : 0;
    }
    return (int) (100 * stalledNanos / (now - began));
  }

  private int takeSyncMillis() {
    long nanos = quickestSyncNanos.getAndSet(Long.MAX_VALUE);
    if (nanos != Long.MAX_VALUE) {
      syncMillis = (int) Duration.ofNanos(nanos).toMillis();
    }
    return syncMillis;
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
      thread.interrupt();
      try {
        thread.join();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
