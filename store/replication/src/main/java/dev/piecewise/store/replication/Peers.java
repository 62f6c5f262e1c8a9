package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** All the replicas that a leader sends to, members or learners, and what they add up to. */
final class Peers {
  private final ReplicationSettings settings;
  private final Standing self;
  private final StoredLog log;
  private final TreeMap<Integer, Peer> byNode = new TreeMap<>();
  private final EntrySizes sizes = new EntrySizes();

  Peers(ReplicationSettings settings, Standing self, StoredLog log) {
    this.settings = settings;
    this.self = self;
    this.log = log;
  }

  /** The peer on a node, or null. */
  Peer at(int node) {
    return byNode.get(node);
  }

  Collection<Peer> all() {
    return byNode.values();
  }

  /** Tracks just the members and these learners, which get entries but count for nothing. */
  void track(List<Integer> learners, Context context) {
    for (Peer peer : List.copyOf(all())) {
      if (!log.members().includes(peer.node()) && !learners.contains(peer.node())) {
        byNode.remove(peer.node()).unwatch(context);
      }
    }
    log.members().everyone().forEach(node -> add(node, context));
    learners.forEach(node -> add(node, context));
  }

  /** The highest number that a quorum has reached, where the leader itself has reached one. */
  long reachedByQuorum(long own, ToLongFunction<Peer> reached) {
    return log.members()
        .reachedByQuorum(
            node -> node == self.node() ? own : reached.applyAsLong(at(node)),
            node -> node == self.node() ? self.isTrusted() : at(node).isTrusted());
  }

  boolean hasReachableQuorum() {
    return reachedByQuorum(1, peer -> peer.isReachable() ? 1 : 0) > 0;
  }

  void weigh(Entry entry) {
    sizes.weigh(entry);
  }

  /** The highest committed index that no peer needs, or that is too far back to keep for it. */
  long forgettable() {
    var retention = settings.retention();
    long index = log.commitIndex();
    for (Peer peer : all()) {
      long bytes = peer.isReachable() ? retention.bytesForSlow() : retention.bytesForSilent();
      long oldestKept = log.commitIndex() - sizes.entriesIn(bytes);
      index = Math.min(index, Math.max(peer.matched(), oldestKept));
    }
    return index;
  }

  private void add(int node, Context context) {
    if (node != self.node() && !byNode.containsKey(node)) {
      byNode.put(node, new Peer(settings, self, log, node));
      at(node).watch(context);
    }
  }
}
