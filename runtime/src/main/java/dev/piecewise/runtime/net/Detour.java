package dev.piecewise.runtime.net;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Chooses the way to one peer. While the peer is suspected and wanted, other nodes are asked
 * whether they hear it, and it is dialled through one that does. While it is reached so, it is also
 * dialled directly every few seconds.
 *
 * <p>The way of the heartbeat link's connection is the way of all links, at both ends. So only one
 * end need find it. Suspicion is raised as without this class, and only the peer's own bytes clear
 * it. Fields that are neither atomic nor volatile belong to the network thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
final class Detour {
  /** Between two searches, doubling. A dead peer is sought at the slower pace. */
  private static final int LEAST_SEEK_TICKS = 4;

  private static final int MOST_SEEK_TICKS = 80;

  /** Before a direct dial. It doubles while the direct way fails again soon after each return. */
  private static final int LEAST_RETURN_TICKS = 40;

  private static final int MOST_RETURN_TICKS = 640;

  /** A peer that was only held up answers this node about when it answers the relay. */
  private static final int OFFER_TICKS = 2;

  /** The same, while a direct dial has been accepted, and so most likely will succeed. */
  private static final int OFFER_TICKS_BESIDE_A_DIAL = 12;

  private static final int ATTEMPT_TICKS = 80;

  /** A detour that has outlasted its first direct dial by so much shows a broken link. */
  private static final int BROKEN_TICKS = 20;

  private final Network network;
  private final Peer peer;
  private final AtomicInteger offer = new AtomicInteger(Route.DIRECT);
  private volatile int relay = Route.DIRECT;
  private volatile boolean wanted;
  private volatile boolean isLinkBroken;

  /** Since the way last became direct, or ceased to be. */
  private long ticksOnRoute = MOST_RETURN_TICKS;

  private int seekTicks = LEAST_SEEK_TICKS;
  private int ticksUntilSeek;
  private int returnTicks = LEAST_RETURN_TICKS;
  private int ticksUntilReturn;
  private int offeredTicks;

  /** The dial by another way that has not finished its handshake, or null. */
  private Channel attempt;

  private int attemptTicks;

  Detour(Network network, Peer peer) {
    this.network = network;
    this.peer = peer;
  }

  /** The node through which the peer is dialled, or {@link Route#DIRECT}. */
  int relay() {
    return relay;
  }

  boolean isLinkBroken() {
    return isLinkBroken;
  }

  /** This node has its own use for the peer. Another's search is none, or searches would spread. */
  void want() {
    wanted = true;
  }

  /** That node hears the peer. The first to say so is taken, as likely the nearest. */
  void offeredBy(int node) {
    offer.compareAndSet(Route.DIRECT, node);
  }

  /** The heartbeat link now sends on this connection. */
  void follow(Channel channel) {
    if (channel.equals(attempt)) {
      attempt = null;
    }
    take(Route.relayOf(channel));
  }

  private void take(int next) {
    boolean wasDirect = relay == Route.DIRECT;
    if (wasDirect != (next == Route.DIRECT)) {
      if (wasDirect) {
        network.count("runtime: detours taken");
        returnTicks =
            ticksOnRoute < MOST_RETURN_TICKS
                ? Math.min(2 * returnTicks, MOST_RETURN_TICKS)
                : LEAST_RETURN_TICKS;
        ticksUntilReturn = returnTicks;
      }
      ticksOnRoute = 0;
    }
    relay = next;
  }

  /** Returns whether other nodes should now be asked for the peer. */
  boolean tick() {
    ticksOnRoute++;
    isLinkBroken =
        relay != Route.DIRECT && ticksOnRoute >= returnTicks + BROKEN_TICKS && !peer.isSuspected();
    if (attempt != null && (!attempt.isOpen() || ++attemptTicks > ATTEMPT_TICKS)) {
      attempt.close();
      attempt = null;
    }
    if (relay != Route.DIRECT) {
      tryToReturn();
    }
    if (!peer.isSuspected() || peer.address() == null) {
      offer.set(Route.DIRECT);
      offeredTicks = 0;
      seekTicks = LEAST_SEEK_TICKS;
      ticksUntilSeek = 0;
      return false;
    }
    if (offer.get() != Route.DIRECT) {
      considerOffer();
      return false;
    }
    ticksUntilSeek = Math.max(0, ticksUntilSeek - 1);
    if (ticksUntilSeek > 0 || !wanted) {
      return false;
    }
    wanted = false;
    ticksUntilSeek = seekTicks;
    seekTicks = Math.min(2 * seekTicks, MOST_SEEK_TICKS);
    return true;
  }

  private void tryToReturn() {
    boolean isLost = peer.isSuspected() && !peer.heartbeatLink().isConnected();
    if (isLost || peer.anyConnectedLink() == null) {
      take(Route.DIRECT);
    } else if (attempt == null && --ticksUntilReturn <= 0) {
      ticksUntilReturn = returnTicks;
      dial(Route.DIRECT);
    }
  }

  private void considerOffer() {
    boolean isDialAccepted = peer.heartbeatLink().isShakingHands();
    if (++offeredTicks >= (isDialAccepted ? OFFER_TICKS_BESIDE_A_DIAL : OFFER_TICKS)) {
      offeredTicks = 0;
      int offered = offer.getAndSet(Route.DIRECT);
      // A relay that is far may need longer than a search does.
      if (attempt == null || Route.relayOf(attempt) == Route.DIRECT) {
        dial(offered);
      }
    }
  }

  private void dial(int through) {
    if (attempt != null) {
      attempt.close();
    }
    attempt = network.networkThread().dial(peer, through);
    attemptTicks = 0;
  }
}
