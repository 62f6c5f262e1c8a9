package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A node's right to answer. It lasts for {@link #VALIDITY} from a moment at which no recovery can
 * have given the node up. There are two proofs of that: a recovery writes its generation to the
 * witness, and its survivors then refuse the other nodes. So the node either reads the witness, or
 * has a round trip with every peer that could be a survivor. A cluster without a witness must
 * outlive the loss of nodes too, so there a majority is enough.
 *
 * <p>Only a process that its {@link ProcessFence} leaves clear, and that has no {@link
 * MissedStarts}, holds the lease.
 *
 * <p>Each proof counts from before it was asked for, so a pause makes it older, never younger. Any
 * thread may call this.
 */
public final class NodeLease {
  /** A recovery waits for longer than this, and so does a start that may be a clone's. */
  public static final Duration VALIDITY = Duration.ofSeconds(3);

  private static final long VALIDITY_MILLIS = VALIDITY.toMillis();
  private static final long SLOW_READ_MILLIS = VALIDITY_MILLIS / 3;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** How many of its peers must answer. */
  public enum Quorum {
    ALL,
    /** For a node that may hold replicas, and so makes a majority with them. */
    HALF,
    MOST
  }

  private final LongSupplier uptimeMillis;
  private final ProcessFence fence;
  private final MissedStarts missedStarts;

  /** By peer, when the last question that it has answered was asked. */
  private final Map<Integer, Long> answeredMillis = new TreeMap<>();

  /** An operator has said that they are down. That holds until they or the witness answer. */
  private final Set<Integer> excused = new TreeSet<>();

  private List<Integer> peers = List.of();
  private Quorum quorum = Quorum.ALL;

  /** When the peers were last asked. */
  private long askedMillis = NEVER;

  private volatile long renewedMillis = NEVER;

  /** The same, without reads of the witness that are too slow to keep a lease unbroken. */
  private long steadyMillis = NEVER;

  /** When a read of the witness last ended too late for that. */
  private long brokenMillis = NEVER;

  public NodeLease(LongSupplier uptimeMillis) {
    this.uptimeMillis = uptimeMillis;
    fence = new ProcessFence(uptimeMillis);
    missedStarts = new MissedStarts(uptimeMillis);
  }

  public MissedStarts missedStarts() {
    return missedStarts;
  }

  public ProcessFence fence() {
    return fence;
  }

  /** Takes no lock. */
  public boolean isHeld() {
    return isRecent(renewedMillis) && missedStarts.isEmpty() && fence.isClear();
  }

  /** The peers for lack of which it has run out, or keeps running out. */
  public synchronized List<Integer> awaited() {
    boolean isUnbroken = isRecent(brokenMillis > steadyMillis ? steadyMillis : renewedMillis);
    return isUnbroken ? List.of() : silent();
  }

  /** Whether a peer has reported another start, and the witness has not been read since. */
  public boolean isContradicted() {
    return fence.isContradicted() || missedStarts.isContradicted();
  }

  /** Whether the process has been paused, and the last try of the witness has failed. */
  public synchronized boolean awaitsProof() {
    return askedMillis != NEVER && fence.wasPaused();
  }

  /**
   * Takes an operator's word that no peer which is silent now has survived a recovery, and that no
   * clone has replaced this process.
   */
  public synchronized void resume() {
    excused.addAll(awaited());
    if (awaitsProof()) {
      fence.vouchFor();
    }
    renewByPeers();
  }

  /** The node is about to put a mark in the witness. */
  public void onOwnMark(DiskMark mark) {
    // In this order, since the fence takes over the later starts.
    fence.onOwnMark(mark);
    missedStarts.onOwnSerial(mark.serial());
  }

  /** A peer has seen a start of this node with that serial in the witness. */
  public void onStartReported(long serial) {
    fence.onStartReported(serial);
    missedStarts.onStartReported(serial);
  }

  /** The node has acted on all that a read of the present witness has shown. */
  public synchronized void onWitnessRead(long beganMillis) {
    fence.onConfirmed(beganMillis);
    missedStarts.onConfirmed(beganMillis);
    long nowMillis = uptimeMillis.getAsLong();
    if (renewedMillis != NEVER && !isRecent(renewedMillis)) {
      brokenMillis = nowMillis;
    }
    renewedMillis = Math.max(renewedMillis, beganMillis);
    if (nowMillis - beganMillis < SLOW_READ_MILLIS) {
      steadyMillis = Math.max(steadyMillis, beganMillis);
      excused.clear();
      peers = List.of();
      askedMillis = NEVER;
    }
  }

  /** These are all the peers that could survive a recovery. */
  public synchronized void onPeersAsked(List<Integer> all, Quorum needed, long beganMillis) {
    peers = List.copyOf(all);
    quorum = needed;
    askedMillis = beganMillis;
    renewByPeers();
  }

  public synchronized void onPeerAnswered(int peer, long beganMillis) {
    answeredMillis.merge(peer, beganMillis, Math::max);
    excused.remove(peer);
    renewByPeers();
  }

  private synchronized void renewByPeers() {
    List<Long> latestFirst =
        needed().map(this::answeredAt).sorted(Comparator.reverseOrder()).toList();
    int enough =
        switch (quorum) {
          case ALL -> latestFirst.size();
          case HALF -> Math.ceilDiv(latestFirst.size(), 2);
          case MOST -> latestFirst.size() / 2 + 1;
        };
    if (quorum != Quorum.ALL) {
      // With no witness, the peers know all that can be known. Their hellos have come first.
      fence.onCaughtUp(latestFirst.stream().reduce(askedMillis, Math::min));
    }
    steadyMillis =
        Math.max(steadyMillis, latestFirst.stream().limit(enough).reduce(askedMillis, Math::min));
    renewedMillis = Math.max(renewedMillis, steadyMillis);
  }

  private List<Integer> silent() {
    return needed().filter(peer -> !isRecent(answeredAt(peer))).toList();
  }

  private Stream<Integer> needed() {
    return peers.stream().filter(peer -> !excused.contains(peer));
  }

  private long answeredAt(int peer) {
    return answeredMillis.getOrDefault(peer, NEVER);
  }

  private boolean isRecent(long millis) {
    return uptimeMillis.getAsLong() - millis < VALIDITY_MILLIS;
  }
}
