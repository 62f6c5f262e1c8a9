package dev.piecewise.runtime;

import dev.piecewise.machine.Interface;
import dev.piecewise.runtime.disk.RocksStore;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.runtime.net.Admission;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.Network;
import dev.piecewise.runtime.net.PeerSockets;
import dev.piecewise.runtime.record.RecordingScope;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Who a node is, and how it is tuned. Each setter changes these settings and returns them. */
public final class NodeSettings {
  private static final long LOG_SEGMENT_BYTES = 16 << 20;
  private static final long MEMTABLE_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  final String cluster;
  final int id;
  final Path folder;
  final Map<Integer, InetSocketAddress> peers;
  Optional<RecordingScope> recording = Optional.empty();
  String details = "";
  Admission admission = Admission.EVERY_PEER;
  NodeObserver observer = NodeObserver.NONE;
  boolean discardsStores;
  int eventLoops = 1;
  int workersPerLoop;
  boolean replicated;
  Set<Interface<?>> local = Set.of();
  Set<Interface<?>> urgent = Set.of();
  Consumer<Throwable> onFailure = NodeSettings::explainAndHalt;

  private ClusterSecret clusterSecret = ClusterSecret.draw();
  private PeerSockets sockets;
  private Duration patience = Duration.ofMillis(200);
  private Duration syncDelay = Duration.ZERO;
  private Duration linkDelay = Duration.ZERO;
  private Duration flushPause = Duration.ofSeconds(1);
  private long tableCacheBytes = Runtime.getRuntime().maxMemory() / 16 * 5;

  /**
   * @param cluster peers and folders of any other cluster are refused
   * @param peers where each node listens for the others, this one included
   */
  public NodeSettings(String cluster, int id, Path folder, Map<Integer, InetSocketAddress> peers) {
    if (!peers.containsKey(id)) {
      throw new IllegalArgumentException("node " + id + " has no address");
    }
    this.cluster = cluster;
    this.id = id;
    this.folder = folder;
    this.peers = Map.copyOf(peers);
    this.sockets = PeerSockets.at(peers.get(id));
  }

  /** By default the node listens at its own address among the peers, and dials from there. */
  public NodeSettings sockets(PeerSockets own) {
    sockets = own;
    return this;
  }

  /** What this node and its peers prove to each other. Until it is given, no peer is accepted. */
  public NodeSettings secret(ClusterSecret shared) {
    clusterSecret = shared;
    return this;
  }

  /** What this node adds to its answer when it is asked which cluster it belongs to. */
  public NodeSettings details(String text) {
    details = text;
    return this;
  }

  /** Which peers of this cluster the node talks to. By default, every one. */
  public NodeSettings admission(Admission rule) {
    admission = rule;
    return this;
  }

  /** Has the node set its stores aside in {@link Quarantine} as it opens, and start empty. */
  public NodeSettings discardingStores(boolean abandoned) {
    discardsStores = abandoned;
    return this;
  }

  public NodeSettings observer(NodeObserver monitoring) {
    observer = monitoring;
    return this;
  }

  public NodeSettings eventLoops(int count) {
    eventLoops = positive(count);
    return this;
  }

  /**
   * Gives each event loop so many more threads. While it is heavily loaded, they run the machines
   * that are {@link MachineBinding#placedByName}.
   */
  public NodeSettings workersPerLoop(int count) {
    workersPerLoop = count;
    return this;
  }

  /** The least time that a ping may go unanswered. It is sent after 50 ms of silence. */
  public NodeSettings patience(Duration duration) {
    patience = duration;
    return this;
  }

  /**
   * Added to every sync of the shared log, to benchmark a slower disk.
   *
   * <p>It is off since it delays every sync, so turn it on only for a measurement or a test. In
   * single runs of an earlier version, 1.5 ms cut the store's p99 from 97 to 37 ms
   * (journal/speed.md). The log has since come to space its syncs by itself (journal/rounds.md).
   */
  public NodeSettings syncDelay(Duration delay) {
    syncDelay = delay;
    return this;
  }

  /**
   * Added to every message that this node sends to another, to benchmark a slower network.
   *
   * <p>It gains no speed, so it is off but for a measurement or a test. Its effect alone was not
   * measured. journal/speed.md has a run with both delays.
   */
  public NodeSettings linkDelay(Duration delay) {
    linkDelay = delay;
    return this;
  }

  /** The least time between two syncs of RocksDB. */
  public NodeSettings flushPause(Duration pause) {
    flushPause = pause;
    return this;
  }

  /** RocksDB takes this much native memory, and up to 128 MiB more for memtables. */
  public NodeSettings tableCacheBytes(long bytes) {
    tableCacheBytes = bytes;
    return this;
  }

  /**
   * Records what some machines take and send. All of a cluster's nodes have to, or none.
   *
   * <p>Turn it on to hold real runs to the models. It is off for its cost in disk and CPU: with all
   * of the store recorded, it was in 12.9% of a profile's Java samples. See journal/conformance.md.
   */
  public NodeSettings recording(RecordingScope recordingScope) {
    recording = Optional.of(recordingScope);
    return this;
  }

  /**
   * Replaces halting the process when a handler throws or a disk fails, for a node that is embedded
   * in something else. No handler runs afterwards either way.
   */
  public NodeSettings onFailure(Consumer<Throwable> handler) {
    onFailure = handler;
    return this;
  }

  /** The node has logged the cause, but a program need not have any provider for SLF4J. */
  private static void explainAndHalt(Throwable cause) {
    try {
      System.err.print("A Piecewise node has failed, so this process halts: ");
      cause.printStackTrace();
      System.err.flush();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  public Consumer<Throwable> onFailure() {
    return onFailure;
  }

  /**
   * Whether other nodes have copies of all that this one stores. If so, a damaged disk is set
   * aside, and its machine starts on an empty one. If not, it is left alone and the start refused.
   *
   * <p>With it a node gets over damage without an operator; the time that this saves was not
   * measured. It is off since a machine with the only copy would go on without its data. Turn it on
   * if the machines refill an empty disk from their peers, as the store does with more than one
   * node that holds shards. See journal/damage.md and journal/bug-01-damage-costs-one-replica.md.
   */
  public NodeSettings replicated(boolean elsewhere) {
    replicated = elsewhere;
    return this;
  }

  /**
   * Interfaces that only this node's own machines may send to. A peer's messages are dropped.
   *
   * <p>That keeps a faulty peer from, say, erasing a replica; there is no gain to measure. There
   * are none by default, since the runtime cannot know them. Name each that no peer needs. See
   * journal/bug-05-open-doors.md.
   */
  public NodeSettings local(Set<Interface<?>> faces) {
    local = Set.copyOf(faces);
    return this;
  }

  /**
   * Interfaces whose messages from peers go ahead of a backlog of others, and are still taken when
   * those are dropped. Name the ones without which no backlog can drain, such as replication's.
   */
  public NodeSettings urgent(Set<Interface<?>> faces) {
    urgent = Set.copyOf(faces);
    return this;
  }

  Network.Settings network() {
    return new Network.Settings(cluster, clusterSecret, id, sockets, patience, linkDelay);
  }

  SharedLog.Settings sharedLog() {
    return new SharedLog.Settings(
        LOG_SEGMENT_BYTES,
        syncDelay,
        FolderOwnership.ownerOf(id, cluster),
        true,
        observer::logSynced);
  }

  RocksStore.Settings rocksDb() {
    return new RocksStore.Settings(
        tableCacheBytes, MEMTABLE_BYTES, flushPause, FolderOwnership.ownerOf(id, cluster));
  }

  private static int positive(int threads) {
    if (threads < 1) {
      throw new IllegalArgumentException("a node needs at least one thread");
    }
    return threads;
  }
}
