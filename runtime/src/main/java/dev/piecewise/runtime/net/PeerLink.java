package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's connection to a peer. It is dialled when there is a reason to, and closed once there
 * has long been none. Other threads may only call {@link #connection}, {@link #isConnected} and
 * {@link #pingSoon}.
 *
 * <p>Either side may dial, and both use the newest connection. If two dials cross, each side may
 * settle on a different one, which is harmless.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class PeerLink {
  /** TCP backs off for a long time after a cut, so a new connection heals sooner than the old. */
  private static final int HANG_UP_TICKS = 40;

  /** While heartbeats are answered, the network is whole and the peer's loop is only slow. */
  private static final int HANG_UP_ON_A_LIVE_PEER_TICKS = 200;

  /** For a dial that nothing has answered, which TCP would repeat only after a second. */
  private static final int REDIAL_TICKS = 12;

  /** Keeps a watched peer's heartbeat link open while the peer is heard on others. */
  private static final int KEEP_ALIVE_TICKS = 40;

  /**
   * The last message of an exchange has no answer. If nobody watches the peer, its ping waits so
   * long, since in a large cluster the pings would otherwise cost as much as the messages.
   */
  private static final int UNWATCHED_PING_TICKS = 48;

  /** A link this quiet takes no more frames, so none is lost when a sweep closes it. */
  private static final int IDLE_TICKS = 400;

  /** Stands among the numbers of the peer's threads. */
  static final int THIS_THREAD = -1;

  private final Peer peer;
  private final LinkThread thread;
  private final int suspicionTicks;
  private final List<ByteBuf> waiting = new ArrayList<>();

  /** Has finished its handshake. */
  private volatile Channel current;

  /** Came before {@link #current}, and the peer may still be using it. */
  private Channel previous;

  /**
   * The newest that this thread, and each of the peer's, has dialled. The peer may have more
   * threads.
   */
  private final Map<Integer, Channel> newestByDialler = new HashMap<>();

  /** Has not finished its handshake. */
  private Channel dialling;

  /** Waits for the next connection, or is null. */
  private CompletableFuture<Void> wantedRoundTrip;

  private boolean failed;
  private boolean sentSinceHeard;
  private long quietTicks;

  /** Since the first frame after which the peer has not been heard. */
  private long sentTicks;

  /** Since the ping or dial that has had no answer; 0 if there is none. */
  private int unansweredTicks;

  PeerLink(Peer peer, LinkThread thread, int suspicionTicks) {
    this.peer = peer;
    this.thread = thread;
    this.suspicionTicks = suspicionTicks;
  }

  /** Null unless it is connected. */
  Channel connection() {
    return current;
  }

  boolean isConnected() {
    return current != null;
  }

  /** Sends a frame for which the peer has reserved room. */
  void send(ByteBuf frame) {
    if (current != null) {
      write(frame);
      return;
    }
    sentSinceHeard = true;
    // A peer whose address is unknown or wrong can be reached only on a link that it has dialled.
    PeerLink detour = peer.anyConnectedLink();
    if (detour == null) {
      waiting.add(frame);
    } else if (!detour.thread.execute(() -> detour.write(frame))) {
      drop(frame);
    }
    // A peer that refused is dialled again by the next tick, not by every message.
    if (dialling == null && !failed) {
      dial();
    }
  }

  private void write(ByteBuf frame) {
    if (current == null) {
      drop(frame);
      return;
    }
    sentSinceHeard = true;
    int bytes = frame.readableBytes();
    current.writeAndFlush(frame).addListener(_ -> peer.release(bytes));
  }

  private void drop(ByteBuf frame) {
    peer.release(frame.readableBytes());
    frame.release();
  }

  void dropWaiting() {
    takeWaiting().forEach(this::drop);
  }

  private List<ByteBuf> takeWaiting() {
    List<ByteBuf> taken = List.copyOf(waiting);
    waiting.clear();
    return taken;
  }

  /** The peer goes on using this connection, whichever this node sends on. */
  void keepOpen(Channel channel, int dialler) {
    newestByDialler.put(dialler, channel);
    channel.closeFuture().addListener(_ -> newestByDialler.remove(dialler, channel));
  }

  void connected(Channel channel) {
    if (channel.equals(dialling)) {
      dialling = null;
    }
    retire();
    current = channel;
    channel.closeFuture().addListener(_ -> closed(channel));
    heardOn(channel);
    beginRoundTrip();
  }

  /** Stops sending on the current connection, and leaves it open for what the peer has sent. */
  private void retire() {
    if (current == null) {
      return;
    }
    if (previous != null && !newestByDialler.containsValue(previous)) {
      previous.close();
    }
    previous = current;
    current = null;
    if (!previous.isWritable()) {
      // Its backlog would count against the next connection until it timed out.
      previous.close();
    }
  }

  void heardOn(Channel channel) {
    peer.spoke();
    // A peer that is answered on the older connection never dials again, and this node may be
    // unable to, if it has a wrong address.
    if (current == null && channel.equals(previous)) {
      current = previous;
      previous = null;
    }
    if (channel.equals(current)) {
      quietTicks = 0;
      sentTicks = 0;
      unansweredTicks = 0;
      sentSinceHeard = false;
      failed = false;
      if (!waiting.isEmpty()) {
        takeWaiting().forEach(this::write);
      }
    }
  }

  void pingSoon() {
    thread.execute(this::ping);
  }

  private void ping() {
    if (current != null && unansweredTicks == 0) {
      unansweredTicks = 1;
      PingCounter.ping(current);
    }
  }

  /**
   * See {@link Network#roundTrip}. A peer with a full buffer skips pongs, after which the counts
   * never meet. So a connection that has failed one round trip is replaced.
   */
  void roundTrip(CompletableFuture<Void> answered) {
    wantedRoundTrip = answered;
    if (current != null && !PingCounter.of(current).isAwaiting()) {
      beginRoundTrip();
    } else if (dialling == null) {
      dial();
    }
  }

  private void beginRoundTrip() {
    if (wantedRoundTrip != null && current != null) {
      Channel channel = current;
      PingCounter.ping(channel);
      PingCounter.of(channel).awaitLastPing(wantedRoundTrip);
      wantedRoundTrip = null;
    }
  }

  void tick() {
    boolean wanted = sentSinceHeard || (equals(peer.heartbeatLink()) && peer.isWatched());
    Channel channel = current != null ? current : dialling;
    quietTicks++;
    sentTicks = sentSinceHeard ? sentTicks + 1 : 0;
    if (channel == null) {
      if (wanted) {
        dial();
      }
    } else if (unansweredTicks > 0) {
      if (++unansweredTicks > suspicionTicks + patienceTicksFor(channel)) {
        current = null;
        channel.close();
        giveUp();
      }
    } else if (wanted && isPingDue()) {
      ping();
    } else if (!wanted && quietTicks >= IDLE_TICKS) {
      retire();
    }
  }

  private boolean isPingDue() {
    return peer.isWatched()
        ? quietTicks >= (sentSinceHeard ? Peer.PING_TICKS : KEEP_ALIVE_TICKS)
        : sentTicks >= UNWATCHED_PING_TICKS;
  }

  private int patienceTicksFor(Channel channel) {
    if (!channel.isActive()) {
      return REDIAL_TICKS;
    }
    PeerLink heartbeats = peer.heartbeatLink();
    boolean isAlive =
        !equals(heartbeats) && heartbeats.isConnected() && peer.isWatched() && !peer.isSuspected();
    return isAlive ? HANG_UP_ON_A_LIVE_PEER_TICKS : HANG_UP_TICKS;
  }

  private void dial() {
    InetSocketAddress target = peer.address();
    // Netty would look an unresolved name up on this thread.
    Channel channel = target == null || target.isUnresolved() ? null : thread.dial(peer, target);
    // There may be no socket to be had, if clients hold every file descriptor.
    if (channel == null || !channel.isOpen()) {
      giveUp();
      return;
    }
    dialling = channel;
    unansweredTicks = 1;
    peer.rememberWhileOpen(channel);
    channel.closeFuture().addListener(_ -> closed(channel));
  }

  private void closed(Channel channel) {
    if (channel.equals(current)) {
      current = null;
      sentSinceHeard = false;
      // The peer may have found the link idle a little sooner than this node.
      if (quietTicks < IDLE_TICKS / 2) {
        failed = true;
        peer.hungUp();
      }
    } else if (channel.equals(dialling)) {
      dialling = null;
      if (current == null) {
        giveUp();
      }
    }
  }

  private void giveUp() {
    dropWaiting();
    sentSinceHeard = false;
    failed = true;
    peer.missed();
  }
}
