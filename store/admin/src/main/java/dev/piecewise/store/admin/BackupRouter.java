package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.BackupRelay;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.TlsFiles;
import dev.piecewise.store.node.TopologyReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Gets a backup's queries to the leader of each slot's shard, as it changes. Thread-safe. */
final class BackupRouter implements AutoCloseable {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final Duration SURVEY_PAUSE = Duration.ofSeconds(1);

  private record Replica(int shard, int node) {}

  private final TargetOptions target;
  private final ClusterSecret secret;
  private final int rowsPerSecond;
  private final Map<Address, BackupConnections> connections = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> leaders = new ConcurrentHashMap<>();
  private final Semaphore surveying = new Semaphore(1);
  private volatile ClusterSnapshot cluster;

  BackupRouter(
      TargetOptions target, ClusterSnapshot cluster, ClusterSecret secret, int rowsPerSecond) {
    this.target = target;
    this.cluster = cluster;
    this.secret = secret;
    this.rowsPerSecond = rowsPerSecond;
  }

  TopologyReport topology() {
    return cluster.atlas();
  }

  /** Asks each replica in turn, again and again. Empty if none has replied within the limit. */
  Optional<Backup.Reply> ask(
      long subscriber, long number, int slot, Backup.Query query, Duration limit)
      throws InterruptedException {
    // The first round may wait long for its turn, which is no fault of the shard.
    Optional<Backup.Reply> reply = askEach(subscriber, number, slot, query);
    long began = System.nanoTime();
    while (reply.isEmpty() && Duration.ofNanos(System.nanoTime() - began).compareTo(limit) < 0) {
      surveySoon();
      Thread.sleep(RETRY_PAUSE);
      reply = askEach(subscriber, number, slot, query);
    }
    return reply;
  }

  private Optional<Backup.Reply> askEach(long subscriber, long number, int slot, Backup.Query query)
      throws InterruptedException {
    ClusterSnapshot known = cluster;
    for (Replica replica : replicasOf(slot, known.atlas())) {
      if (!known.reports().containsKey(replica.node())) {
        // Whatever listens at its address may belong to a copy of the cluster.
        continue;
      }
      // Subscribers are random, so the sum keeps the requests of two backups apart.
      Optional<Backup.Reply> reply =
          connections
              .computeIfAbsent(
                  known.config().node(replica.node()).client(),
                  _ -> new BackupConnections(known, replica.node(), secret, rowsPerSecond))
              .ask(
                  BackupRelay.command(
                      replica.shard(), subscriber, subscriber + number, slot, query),
                  query);
      if (reply.isPresent()) {
        leaders.put(replica.shard(), replica.node());
        return reply.map(it -> new Backup.Reply(number, it.slots(), it.position(), it.answer()));
      }
    }
    return Optional.empty();
  }

  /** The last to have replied come first. A child may have the slot before its split has ended. */
  private List<Replica> replicasOf(int slot, TopologyReport topology) {
    int owner = topology.shardOf(slot);
    var replicas = new ArrayList<Replica>();
    topology.shards().stream()
        .filter(shard -> shard.id() == owner)
        .forEach(shard -> replicas.addAll(leaderFirst(owner, shard.replicas())));
    topology.joiners().stream()
        .filter(joiner -> joiner.group() == owner)
        .forEach(joiner -> replicas.add(new Replica(owner, joiner.node())));
    topology.children().stream()
        .filter(child -> child.parent() == owner && child.first() <= slot)
        .forEach(child -> replicas.addAll(leaderFirst(child.id(), child.replicas())));
    return replicas;
  }

  private List<Replica> leaderFirst(int shard, List<Integer> nodes) {
    Integer leader = leaders.get(shard);
    return nodes.stream()
        .sorted(Comparator.comparing(node -> !node.equals(leader)))
        .map(node -> new Replica(shard, node))
        .toList();
  }

  /** In the background, since a survey waits for silent nodes. */
  private void surveySoon() {
    if (surveying.tryAcquire()) {
      Thread.startVirtualThread(this::survey);
    }
  }

  private void survey() {
    try {
      ClusterSnapshot latest = ClusterSnapshot.of(latestConfig());
      if (latest.fork().equals(cluster.fork())
          && latest.atlas().epoch() >= cluster.atlas().epoch()) {
        cluster = latest;
      }
      Thread.sleep(SURVEY_PAUSE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      surveying.release();
    }
  }

  /** Addresses and authorities may change while a feed runs, so it looks as a new one would. */
  private ClusterConfig latestConfig() {
    ClusterConfig known = cluster.config();
    try {
      Optional.ofNullable(known.connectivity().tls()).ifPresent(TlsFiles::reloadForClient);
      ClusterConfig latest = target.config();
      return latest.identity().equals(known.identity()) ? latest : known;
    } catch (Exit | IllegalArgumentException _) {
      return known;
    }
  }

  @Override
  public void close() {
    connections.values().forEach(BackupConnections::close);
  }
}
