package dev.piecewise.runtime;

import dev.piecewise.machine.Interface;
import dev.piecewise.runtime.disk.RocksStore;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.runtime.net.Network;
import dev.piecewise.runtime.net.Secret;
import dev.piecewise.runtime.record.Scope;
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
  Optional<Scope> recording = Optional.empty();
  String details = "";
  int eventLoops = 1;
  boolean replicated;
  Set<Interface<?>> local = Set.of();
  Consumer<Throwable> onFailure = _ -> Runtime.getRuntime().halt(1);

  private Secret secret = Secret.draw();
  private Duration patience = Duration.ofMillis(200);
  private Duration syncDelay = Duration.ZERO;
  private Duration linkDelay = Duration.ZERO;
  private Duration flushPause = Duration.ofSeconds(1);
  private long tableCacheBytes = 256 << 20;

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
  }

  /** What this node and its peers prove to each other. Until it is given, no peer is accepted. */
  public NodeSettings secret(Secret shared) {
    secret = shared;
    return this;
  }

  /** What this node adds to its answer when it is asked which cluster it belongs to. */
  public NodeSettings details(String text) {
    details = text;
    return this;
  }

  public NodeSettings eventLoops(int count) {
    eventLoops = positive(count);
    return this;
  }

  /** The least time that a ping may go unanswered. It is sent after 50 ms of silence. */
  public NodeSettings patience(Duration duration) {
    patience = duration;
    return this;
  }

  /** Added to every sync of the shared log, to benchmark a slower disk. */
  public NodeSettings syncDelay(Duration delay) {
    syncDelay = delay;
    return this;
  }

  /** Added to every message that this node sends to another, to benchmark a slower network. */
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

  /** Records what some machines take and send. All of a cluster's nodes have to, or none. */
  public NodeSettings recording(Scope scope) {
    recording = Optional.of(scope);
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

  public Consumer<Throwable> onFailure() {
    return onFailure;
  }

  /**
   * Whether other nodes have copies of all that this one stores. If so, a damaged disk is set
   * aside, and its machine starts on an empty one. If not, it is left alone and the start refused.
   */
  public NodeSettings replicated(boolean elsewhere) {
    replicated = elsewhere;
    return this;
  }

  /** Interfaces that only this node's own machines may send to. A peer's messages are dropped. */
  public NodeSettings local(Set<Interface<?>> faces) {
    local = Set.copyOf(faces);
    return this;
  }

  Network.Settings network() {
    return new Network.Settings(cluster, secret, id, peers.get(id), patience, linkDelay);
  }

  SharedLog.Settings sharedLog() {
    return new SharedLog.Settings(LOG_SEGMENT_BYTES, syncDelay, Ownership.ownerOf(id, cluster));
  }

  RocksStore.Settings rocksDb() {
    return new RocksStore.Settings(
        tableCacheBytes, MEMTABLE_BYTES, flushPause, Ownership.ownerOf(id, cluster));
  }

  private static int positive(int threads) {
    if (threads < 1) {
      throw new IllegalArgumentException("a node needs at least one thread");
    }
    return threads;
  }
}
