package dev.piecewise.store.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients out while a restarted node replays its logs. Its loops then have seconds of work
 * ahead of any request, which another node would answer at once.
 */
final class CatchUpWait {
  private static final Logger log = LoggerFactory.getLogger(CatchUpWait.class);
  private static final Duration LIMIT = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(200);

  private CatchUpWait() {}

  static void await(Node node) {
    long startNanos = System.nanoTime();
    long waitedMillis = 0;
    while (waitedMillis < LIMIT.toMillis()
        && anyIsBehind(node, LIMIT.minusMillis(waitedMillis), false)) {
      LockSupport.parkNanos(POLL.toNanos());
      waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
    if (waitedMillis > 0) {
      log.info("Kept clients out for {} ms more, while the replicas caught up.", waitedMillis);
    }
  }

  /** Blocks. A node whose loops do not answer soon is behind too. */
  static boolean anyIsBehind(Node node) {
    return anyIsBehind(node, POLL, true);
  }

  private static boolean anyIsBehind(Node node, Duration patience, boolean ifUnknown) {
    return node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, NodeAgent::status)
        .thenCompose(host -> anyIsBehind(node, host.groups()))
        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> ifUnknown)
        .join();
  }

  private static CompletableFuture<Boolean> anyIsBehind(Node node, Collection<Integer> groups) {
    CompletableFuture<Boolean> any = CompletableFuture.completedFuture(false);
    for (int group : groups) {
      var address = Log.REPLICA.at(node.id(), ReplicaGroup.nameOf(group));
      var one = node.inspect(address, Replica.class, it -> isBehind(it.status()));
      any = any.thenCombine(one.exceptionally(_ -> false), Boolean::logicalOr);
    }
    return any;
  }

  /** A copy is paced and may take minutes, and a leader may never come, so neither counts. */
  static boolean isBehind(ReplicaStatus replica) {
    long unapplied = replica.stored() - replica.applied();
    long uncommitted = replica.lastIndex() - replica.commitIndex();
    return !replica.fetching()
        && !replica.refilling()
        && (unapplied > uncommitted || (replica.leader() != Log.NOBODY && !replica.trusted()));
  }
}
