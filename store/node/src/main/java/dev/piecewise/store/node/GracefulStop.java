package dev.piecewise.store.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.frontend.OrderlyClose;
import dev.piecewise.store.frontend.RespServer;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spares clients and peers the cost of a crash. Nothing depends on it for safety, so each step has
 * a time limit, and the process may end at any point.
 */
final class GracefulStop {
  private static final Logger log = LoggerFactory.getLogger(GracefulStop.class);

  /** Each connection keeps to a limit of its own, unless its thread is stuck. */
  private static final Duration CLIENTS_LIMIT = OrderlyClose.LIMIT.plusMillis(500);

  private static final Duration LEADS_LIMIT = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(20);

  /** For the last decisions and replies to leave. */
  private static final Duration LINGER = Duration.ofMillis(100);

  private final Node node;

  private GracefulStop(Node node) {
    this.node = node;
  }

  /** The leads go last, or they could be handed back while clients are still being answered. */
  static void run(Node node, RespServer door) throws InterruptedException {
    log.info("Stopping: answering the requests that have begun, and handing the leads over.");
    List<OrderlyClose.Outcome> outcomes = drain(door, CLIENTS_LIMIT);
    if (outcomes.contains(OrderlyClose.Outcome.SLOW)) {
      log.warn(
          "Waiting up to {} s for clients that are still at a pipeline, and would send it again.",
          OrderlyClose.EXTENDED_LIMIT.toSeconds());
      outcomes = drain(door, OrderlyClose.EXTENDED_LIMIT);
    }
    if (outcomes.contains(OrderlyClose.Outcome.LACKS_REPLIES)) {
      log.warn("Some clients still lack replies after {} s.", OrderlyClose.LIMIT.toSeconds());
    }
    if (outcomes.contains(OrderlyClose.Outcome.INSIDE_TRANSACTION)) {
      log.warn(
          "Some clients are still inside MULTI or WATCH after {} s.",
          OrderlyClose.LIMIT.toSeconds());
    }
    new GracefulStop(node).handLeadsOver();
    Thread.sleep(LINGER);
    log.info("Stopped. Leads handed over: {}.", node.marks().getOrDefault("lead transferred", 0L));
  }

  private static List<OrderlyClose.Outcome> drain(RespServer door, Duration limit) {
    return within(limit, door.drain()).orElse(List.of(OrderlyClose.Outcome.LACKS_REPLIES));
  }

  private void handLeadsOver() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + LEADS_LIMIT.toNanos();
    var host =
        node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, NodeAgent::status);
    Map<Integer, ReplicaStatus> led =
        statusOf(within(LEADS_LIMIT, host).map(NodeAgent.Status::groups).orElse(List.of()));
    led.values().removeIf(replica -> !replica.elected());
    while (true) {
      led.values().removeIf(replica -> hasSuccessor(replica) || !hasQuorumWithoutThisNode(replica));
      if (led.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        return;
      }
      led.forEach(
          (group, replica) ->
              node.send(
                  Raft.PEER.at(node.id(), ReplicaGroup.nameOf(group)),
                  new Raft.TransferLeadership(replica.term())));
      Thread.sleep(POLL);
      led = statusOf(led.keySet());
    }
  }

  private boolean hasSuccessor(ReplicaStatus replica) {
    return replica.leader() != Log.NOBODY && replica.leader() != node.id();
  }

  private boolean hasQuorumWithoutThisNode(ReplicaStatus replica) {
    List<Integer> voters = replica.members().voters();
    return 2 * voters.stream().filter(id -> id != node.id() && !node.isSuspected(id)).count()
        > voters.size();
  }

  /** Leaves out the replicas that have been retired, or do not answer in time. */
  private Map<Integer, ReplicaStatus> statusOf(Collection<Integer> groups) {
    var found = new ConcurrentHashMap<Integer, ReplicaStatus>();
    CompletableFuture<?>[] looks =
        groups.stream()
            .map(
                group ->
                    node.inspect(
                            Log.REPLICA.at(node.id(), ReplicaGroup.nameOf(group)),
                            Replica.class,
                            Replica::status)
                        .thenAccept(status -> found.put(group, status)))
            .toArray(CompletableFuture[]::new);
    var _ = within(LEADS_LIMIT, CompletableFuture.allOf(looks));
    return new HashMap<>(found);
  }

  private static <T> Optional<T> within(Duration limit, CompletableFuture<T> work) {
    return work.thenApply(Optional::ofNullable)
        .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Optional.empty())
        .join();
  }
}
