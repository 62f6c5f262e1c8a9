package dev.piecewise.store.server.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.placement.Host;
import dev.piecewise.store.placement.Post;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node's replicas count without proof that its disk is not old: those that the latest chart
 * still gives it, and that have found no leader after a fair try. It is the only way on once a
 * shard has lost too much for good.
 */
record Voucher(Node node) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Voucher.class);

  /** Long enough for an empty host to get a chart from another, and for elections. */
  private static final Duration FAIR_TRY = Duration.ofSeconds(5);

  private static final Duration GLANCE = Duration.ofMillis(500);

  @Override
  public void run() {
    try {
      node.send(Post.HOST.at(node.id()), new Post.CallTheRoll());
      Thread.sleep(FAIR_TRY);
      awaitTheOthers();
      Host.Status host = ofHost(Host::status);
      for (int group : host.groups()) {
        // An old replica of a shard that has moved must not become a second shard.
        if (host.chart().group(group).orElseThrow().hosts().contains(node.id())) {
          vouchIfLeaderless(group);
        }
      }
    } catch (InterruptedException | ExecutionException _) {
      LOG.warn("The node stopped before its disk was vouched for.");
    }
  }

  private void awaitTheOthers() throws InterruptedException, ExecutionException {
    List<Integer> named = List.of();
    for (var awaited = ofHost(Host::awaited); !awaited.isEmpty(); awaited = ofHost(Host::awaited)) {
      if (!awaited.equals(named)) {
        named = awaited;
        LOG.warn("--accept-risk waits for nodes {}: all but one must be running.", awaited);
      }
      Thread.sleep(GLANCE);
    }
  }

  private <T> T ofHost(Function<Host, T> question) throws InterruptedException, ExecutionException {
    return node.inspect(Post.HOST.at(node.id()), Host.class, question).get();
  }

  private void vouchIfLeaderless(int group) {
    var replica = Raft.PEER.at(node.id(), Group.nameOf(group));
    if (node.inspect(replica, Replica.class, it -> it.status().leader() == Log.NOBODY)
        .exceptionally(_ -> false)
        .join()) {
      node.send(replica, new Raft.AcceptRisk());
    }
  }
}
