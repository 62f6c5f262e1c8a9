package dev.piecewise.store.node.monitor;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.node.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at a node twice a second, from a thread of its own. So machines need not report their
 * changes, and neither a log line nor a scrape costs an event loop anything.
 */
public final class NodeSampler implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** A look asks each replica's machines. For so many more, it waits another period. */
  private static final int REPLICAS_IN_A_PERIOD = 256;

  private final Node node;
  private final Monitor monitor;
  private final Supplier<NodeReport> report;
  private final Supplier<Topology> topology;
  private final Thread thread = Thread.ofPlatform().daemon().name("monitor").unstarted(this::run);
  private volatile Consumer<NodeSample> listener = _ -> {};

  public NodeSampler(
      Node node, Monitor monitor, Supplier<NodeReport> report, Supplier<Topology> topology) {
    this.node = node;
    this.monitor = monitor;
    this.report = report;
    this.topology = topology;
    thread.start();
  }

  /** From now on, what changes is logged. */
  public void logEvents() {
    Logger log = LoggerFactory.getLogger(EventLog.class);
    listener =
        new EventLog((level, line) -> log.atLevel(level).log(line), monitor::readiness)::compare;
  }

  private void run() {
    try {
      while (true) {
        NodeSample sample = take();
        monitor.sampled(sample);
        listener.accept(sample);
        Thread.sleep(
            PERIOD.multipliedBy(1 + sample.report().replicas().size() / REPLICAS_IN_A_PERIOD));
      }
    } catch (InterruptedException _) {
      // The node has been closed.
    }
  }

  private NodeSample take() throws InterruptedException {
    while (true) {
      try {
        Topology known = topology.get();
        List<Integer> unreachable =
            known.members().stream()
                .filter(member -> member.role() != ClusterMember.Role.REMOVED)
                .map(ClusterMember::id)
                .filter(id -> id != node.id() && node.isSuspected(id))
                .toList();
        long slowSyncs = monitor.logSyncs().countAbove(NodeSample.SLOW_SYNC);
        return new NodeSample(report.get(), known, unreachable, slowSyncs, System.nanoTime());
      } catch (CompletionException | RejectedExecutionException _) {
        // The node is stuck or stopping, which the age of its last sample shows.
        Thread.sleep(PERIOD);
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
