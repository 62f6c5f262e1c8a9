package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A node's right to answer. It lasts for {@link #VALIDITY} from a moment at which no recovery can
 * have given the node up. There are two proofs of that: a recovery writes its generation to the
 * witness, and its survivors then refuse the other nodes. So the node either reads the witness, or
 * has a round trip with every peer that could be a survivor.
 *
 * <p>Each proof counts from before it was asked for, so a pause makes it older, never younger. Any
 * thread may call this.
 */
public final class NodeLease {
  /** A recovery waits for longer than this, and so does a start that may be a clone's. */
  public static final Duration VALIDITY = Duration.ofSeconds(3);

  private static final long VALIDITY_MILLIS = VALIDITY.toMillis();
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final LongSupplier uptimeMillis;

  /** By peer, when the last question that it has answered was asked. */
  private final Map<Integer, Long> answeredMillis = new TreeMap<>();

  /** An operator has said that they are down. That holds until they or the witness answer. */
  private final Set<Integer> excused = new TreeSet<>();

  private List<Integer> peers = List.of();

  /** When the peers were last asked. */
  private long askedMillis = NEVER;

  private volatile Optional<DiskMark> ownMark = Optional.empty();

  private volatile long latestGeneration;
  private long latestSerial;
  private final Map<Integer, Long> peerSerials = new TreeMap<>();

  /** Whether another node has started since this one last had a lease. */
  private volatile boolean hasMissedAStart;

  private volatile boolean isReplaced;
  private volatile long renewedMillis = NEVER;

  public NodeLease(LongSupplier uptimeMillis) {
    this.uptimeMillis = uptimeMillis;
  }

  /** Takes no lock. */
  public boolean isHeld() {
    return isRecent(renewedMillis) && !isReplaced;
  }

  /** Whether another process has started with this node's id since this one did. */
  public boolean isReplaced() {
    return isReplaced;
  }

  /** Only starts of the node's present generation count: a recovery has chosen this process. */
  public boolean mayBeOneOfSeveralReplaced(long generation) {
    return isReplaced && hasMissedAStart && generation == latestGeneration;
  }

  /** The witness has this mark of another node. */
  public synchronized void onPeerOnRecord(DiskMark mark) {
    if (mark.serial() > peerSerials.getOrDefault(mark.node(), 0L)) {
      peerSerials.put(mark.node(), mark.serial());
      hasMissedAStart = true;
    }
  }

  /** The peers for lack of which it has run out. */
  public synchronized List<Integer> awaited() {
    return isRecent(renewedMillis) ? List.of() : silent();
  }

  /** Takes an operator's word that no peer which is silent now has survived a recovery. */
  public synchronized void excuseTheSilent() {
    excused.addAll(silent());
    renewByPeers();
  }

  /** This process is about to put a mark on record. */
  public synchronized void onOwnMark(DiskMark mark) {
    ownMark = Optional.of(mark);
    isReplaced = latestSerial > mark.serial();
  }

  /** The last of those. There is none until the node's disk and topology have been confirmed. */
  Optional<DiskMark> ownMark() {
    return ownMark;
  }

  /**
   * The witness has a start of this node with that serial. A later generation voids it: that may be
   * a recovered copy's, whose original runs on.
   */
  public synchronized void onStartOnRecord(long generation, long serial) {
    if (generation < latestGeneration) {
      return;
    }
    latestSerial = generation > latestGeneration ? serial : Math.max(latestSerial, serial);
    latestGeneration = generation;
    isReplaced = ownMark.isPresent() && latestSerial > ownMark.get().serial();
  }

  /** The node has acted on all that a read of the present witness has shown. */
  public synchronized void onWitnessRead(long beganMillis) {
    excused.clear();
    if (!isReplaced) {
      hasMissedAStart = false;
    }
    peers = List.of();
    askedMillis = NEVER;
    renewedMillis = Math.max(renewedMillis, beganMillis);
  }

  /** These are all the peers that could survive a recovery. */
  public synchronized void onPeersAsked(List<Integer> all, long beganMillis) {
    peers = List.copyOf(all);
    askedMillis = beganMillis;
    renewByPeers();
  }

  public synchronized void onPeerAnswered(int peer, long beganMillis) {
    answeredMillis.merge(peer, beganMillis, Math::max);
    excused.remove(peer);
    renewByPeers();
  }

  private synchronized void renewByPeers() {
    long oldest = needed().mapToLong(this::answeredAt).reduce(askedMillis, Math::min);
    renewedMillis = Math.max(renewedMillis, oldest);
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
