package dev.piecewise.store.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.table.TableReplica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * How far each of a node's replicas had come a few seconds ago. Nodes answer {@code status} at
 * different moments, so under load a follower always seems behind its leader's present position. It
 * is held to this earlier one.
 */
final class ProgressHistory implements AutoCloseable {
  /** One a second. The oldest is then older than the 2 s within which all nodes answer. */
  private static final int SAMPLES = 5;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("progress-history").factory());
  private final Node node;

  /** Oldest first: by group, the log position that its table had reached. */
  private final Deque<Map<Integer, Long>> samples = new ArrayDeque<>();

  ProgressHistory(Node node) {
    this.node = node;
    var _ = timer.scheduleWithFixedDelay(this::sample, 0, 1, TimeUnit.SECONDS);
  }

  /** 0 if the replica is newer than that. */
  synchronized long appliedEarlier(int group) {
    return samples.size() < SAMPLES ? 0 : samples.getFirst().getOrDefault(group, 0L);
  }

  private synchronized void sample() {
    var positions = new ConcurrentHashMap<Integer, Long>();
    if (samples.size() == SAMPLES) {
      samples.removeFirst();
    }
    samples.addLast(positions);
    var _ =
        node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, NodeAgent::status)
            .thenAccept(host -> host.groups().forEach(group -> note(group, positions)));
  }

  private void note(int group, Map<Integer, Long> positions) {
    var table = Table.REPLICA.at(node.id(), ReplicaGroup.nameOf(group));
    var _ =
        node.inspect(table, TableReplica.class, TableReplica::status)
            .thenAccept(status -> positions.put(group, status.applied()));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
