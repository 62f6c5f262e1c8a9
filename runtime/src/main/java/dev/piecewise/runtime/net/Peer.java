package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Another node: its address, a {@link PeerLink} to it from each thread, and whether it seems alive.
 * Fields that are neither atomic nor volatile belong to the network thread.
 *
 * <p>Silence is counted in ticks, not read off a clock, so a node that was itself paused does not
 * wake up to suspect everyone.
 */
final class Peer {
  /** Beyond this, frames are dropped. A single larger frame passes if nothing else waits. */
  static final long MAX_UNSENT_BYTES = 64 << 20;

  /** A running node speaks to some other node every second. */
  private static final int HEARD_TICKS = 60;

  /** The least time between two lookups of the peer's name. */
  private static final int LOOKUP_TICKS = 20;

  private final Network network;
  private final int node;
  private final List<PeerLink> links;
  private final FailureDetectorTimeout timeout;
  private final Detour detour;
  private final AtomicInteger watchers = new AtomicInteger();
  private final AtomicInteger connections = new AtomicInteger();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicReference<InetSocketAddress> address = new AtomicReference<>();
  private volatile boolean needsLookup;
  private volatile boolean lookingUp;
  private volatile boolean suspected;
  private volatile boolean spokeSinceTick;
  private volatile long silentTicks = Integer.MAX_VALUE;
  private int ticksUntilLookup;

  /** Since the peer was asked for a sign of life; 0 if it has given one. */
  private int unansweredTicks;

  Peer(Network network, int node, List<LinkThread> threads) {
    this.network = network;
    this.node = node;
    links = threads.stream().map(thread -> new PeerLink(this, thread)).toList();
    timeout = new FailureDetectorTimeout(timings());
    detour = new Detour(network, this);
  }

  LinkTimings timings() {
    return network.timings();
  }

  Detour detour() {
    return detour;
  }

  boolean isDirect() {
    return detour.relay() == Route.DIRECT;
  }

  /** Sends one of the network's own frames, from the network thread. */
  void tell(ByteBuf frame) {
    if (reserve(frame.readableBytes())) {
      heartbeatLink().send(frame);
    } else {
      frame.release();
    }
  }

  int node() {
    return node;
  }

  boolean hasHigherId() {
    return node > network.settings().node();
  }

  PeerLink linkOf(LinkThread thread) {
    return links.get(thread.number());
  }

  /** That of the network thread, which no handler can hold up. */
  PeerLink heartbeatLink() {
    return links.getFirst();
  }

  /** The heartbeat link if that is connected, and null if none is. */
  PeerLink anyConnectedLink() {
    for (PeerLink link : links) {
      if (link.isConnected()) {
        return link;
      }
    }
    return null;
  }

  void moveTo(InetSocketAddress newAddress) {
    address.set(newAddress);
  }

  /** Null if it is not to be dialled. */
  InetSocketAddress address() {
    return address.get();
  }

  void addWatchers(int change) {
    watchers.addAndGet(change);
  }

  boolean isWatched() {
    return watchers.get() > 0;
  }

  void rememberWhileOpen(Channel channel) {
    connections.incrementAndGet();
    var _ = channel.closeFuture().addListener(_ -> connections.decrementAndGet());
  }

  /** Whether nothing is known, wanted or open. Hellos and messages may name any number of nodes. */
  boolean isForgettable() {
    return address() == null && !isWatched() && connections.get() == 0 && unsentBytes.get() == 0;
  }

  /** A node dials from its own address. It may have moved, but not while it answers at the old. */
  boolean isImpersonatedOn(Channel channel) {
    return !suspected
        && !isAtHome(channel)
        && links.stream().anyMatch(link -> isAtHome(link.connection()));
  }

  private boolean isAtHome(Channel channel) {
    InetSocketAddress home = address();
    return home != null
        && channel != null
        && !home.isUnresolved()
        && home.getAddress().equals(Route.farEndOf(channel));
  }

  boolean isSuspected() {
    return suspected;
  }

  boolean isHeard() {
    return silentTicks <= HEARD_TICKS && !suspected;
  }

  /** Whether it spoke between the last two ticks, and has not hung up since. */
  boolean hasJustSpoken() {
    return silentTicks == 1 && !suspected;
  }

  boolean hasRoom() {
    return unsentBytes.get() < MAX_UNSENT_BYTES;
  }

  /** Claims room for a frame that is about to be sent. */
  boolean reserve(int bytes) {
    if (!hasRoom()) {
      return false;
    }
    unsentBytes.addAndGet(bytes);
    return true;
  }

  void release(int bytes) {
    unsentBytes.addAndGet(-bytes);
  }

  /** Something has arrived on one of its links. */
  void spoke() {
    if (!spokeSinceTick || suspected) {
      spokeSinceTick = true;
      suspected = false;
    }
  }

  /** It has closed a connection that was in use, as its process does when it dies. */
  void hungUp() {
    spokeSinceTick = false;
    needsLookup = true;
    suspect();
  }

  /** A dial has failed or a link has timed out, which says little while another link is up. */
  void missed() {
    needsLookup = true;
    if (anyConnectedLink() == null) {
      suspect();
    }
  }

  private void suspect() {
    if (!suspected) {
      suspected = true;
      report();
    }
  }

  void tick() {
    timeout.tick();
    boolean spoke = spokeSinceTick;
    long silence = spoke ? 1 : silentTicks + 1;
    silentTicks = silence;
    if (spoke) {
      spokeSinceTick = false;
      if (unansweredTicks > 0) {
        timeout.answeredWithin(unansweredTicks, timings());
        unansweredTicks = 0;
      }
    } else if (unansweredTicks > 0) {
      unansweredTicks = Math.min(unansweredTicks, Integer.MAX_VALUE - 1) + 1;
      if (timeout.isExceededBy(unansweredTicks, timings())) {
        suspected = true;
      }
    } else if (isWatched() && silence >= timings().pingTicks()) {
      unansweredTicks = 1;
      // With no link up, the heartbeat link's dial is the question.
      PeerLink link = anyConnectedLink();
      if (link != null) {
        link.pingSoon();
      }
    }
    lookUpIfNeeded();
    if (isWatched() && (suspected || network.isExcluded(node))) {
      report();
    }
  }

  private void report() {
    if (isWatched()) {
      detour.want();
    }
    network.suspect(node);
  }

  /** The name may now be another machine's. If the lookup fails, the last address stays in use. */
  private void lookUpIfNeeded() {
    ticksUntilLookup = Math.max(0, ticksUntilLookup - 1);
    if (!needsLookup || lookingUp || ticksUntilLookup > 0) {
      return;
    }
    needsLookup = false;
    InetSocketAddress known = address();
    if (known == null || !NameResolver.isNamed(known)) {
      return;
    }
    lookingUp = true;
    ticksUntilLookup = LOOKUP_TICKS;
    network
        .resolver()
        .lookUp(
            known,
            found -> {
              if (!found.isUnresolved()) {
                address.compareAndSet(known, found);
              }
              lookingUp = false;
            });
  }
}
