package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Another node: the connection to it, what waits to be sent there, and whether it seems alive.
 * Fields that are neither atomic nor volatile belong to the network thread.
 *
 * <p>Either side dials when it has a reason to, and both use the newest connection. If two dials
 * cross, each side may settle on a different one, which is harmless.
 *
 * <p>Silence is counted in ticks, not read off a clock, so a node that was itself paused does not
 * wake up to suspect everyone.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed write closes its channel, which is watched.
final class Peer {
  /** Beyond this, frames are dropped. A single larger frame passes if nothing else waits. */
  static final long MAX_UNSENT_BYTES = 64 << 20;

  private static final int PING_TICKS = 2;
  private static final int IDLE_PING_TICKS = 200;

  /** A running node speaks to some other node every second. */
  private static final int HEARD_TICKS = 60;

  /** TCP backs off for a long time after a cut, so a new connection heals sooner than the old. */
  private static final int HANG_UP_TICKS = 40;

  /** Likewise for a dial that nothing has answered, which TCP would repeat only after a second. */
  private static final int REDIAL_TICKS = 12;

  /** The least time between two lookups of the peer's name. */
  private static final int LOOKUP_TICKS = 20;

  private final Network network;
  private final int node;
  private final int suspicionTicks;
  private final FailureDetectorTimeout failureDetectorTimeout;
  private final AtomicInteger watchers = new AtomicInteger();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final List<ByteBuf> waiting = new ArrayList<>();
  private final AtomicReference<InetSocketAddress> address = new AtomicReference<>();
  private volatile boolean lookingUp;
  private volatile boolean suspected;
  private volatile boolean heard;

  /** Has finished its handshake. */
  private Channel current;

  /** Came before {@link #current}, and the peer may still be using it. Any older one is closed. */
  private Channel previous;

  /** Has not finished its handshake. */
  private Channel dialling;

  private boolean sentSinceHeard;
  private int quietTicks;
  private int ticksUntilLookup;

  /** Since the ping or dial that has had no answer; 0 if there is none. */
  private int unansweredTicks;

  Peer(Network network, int node, int suspicionTicks) {
    this.network = network;
    this.node = node;
    this.suspicionTicks = suspicionTicks;
    failureDetectorTimeout = new FailureDetectorTimeout(suspicionTicks);
  }

  int node() {
    return node;
  }

  void moveTo(InetSocketAddress newAddress) {
    address.set(newAddress);
  }

  void addWatchers(int change) {
    watchers.addAndGet(change);
  }

  boolean hasAddress() {
    return address.get() != null;
  }

  /** Whether nothing is known, wanted or open. Hellos and messages may name any number of nodes. */
  boolean isForgettable() {
    return !hasAddress()
        && watchers.get() == 0
        && current == null
        && (previous == null || !previous.isOpen())
        && waiting.isEmpty();
  }

  /** A node dials from its own address. It may have moved, but not while it answers at the old. */
  boolean isImpersonatedOn(Channel channel) {
    return current != null && !suspected && isAtHome(current) && !isAtHome(channel);
  }

  private boolean isAtHome(Channel channel) {
    InetSocketAddress home = address.get();
    return home != null
        && channel.remoteAddress() instanceof InetSocketAddress remote
        && remote.getAddress().equals(home.getAddress());
  }

  boolean isSuspected() {
    return suspected;
  }

  boolean isHeard() {
    return heard && !suspected;
  }

  boolean hasRoom() {
    return unsentBytes.get() < MAX_UNSENT_BYTES;
  }

  /** Claims room for a frame that is about to be sent. Any thread may. */
  boolean reserve(int bytes) {
    if (!hasRoom()) {
      return false;
    }
    unsentBytes.addAndGet(bytes);
    return true;
  }

  /** Sends, at the next {@link #flush}, a frame for which room was reserved. */
  void send(ByteBuf frame) {
    sentSinceHeard = true;
    if (current != null) {
      int bytes = frame.readableBytes();
      current.write(frame).addListener(_ -> unsentBytes.addAndGet(-bytes));
      return;
    }
    waiting.add(frame);
    // A peer that refused is dialled again by the next tick, not by every message.
    if (dialling == null && !suspected) {
      dial();
    }
  }

  void flush() {
    if (current != null) {
      current.flush();
    }
  }

  void connected(Channel channel) {
    if (channel.equals(dialling)) {
      dialling = null;
    }
    Channel replaced = current;
    current = channel;
    if (replaced != null) {
      if (previous != null) {
        previous.close();
      }
      previous = replaced;
    }
    if (replaced != null && !replaced.isWritable()) {
      // Its backlog would count against the new connection until it timed out.
      replaced.close();
    }
    channel.closeFuture().addListener(_ -> closed(channel));
    heardOn(channel);
    sendWaiting();
  }

  private void sendWaiting() {
    waiting.forEach(this::send);
    waiting.clear();
    flush();
  }

  void heardOn(Channel channel) {
    // A peer that is answered on the older connection never dials again, and this node may be
    // unable to, if it has a wrong address.
    if (current == null && channel.equals(previous)) {
      current = previous;
      previous = null;
      sendWaiting();
    }

    if (channel.equals(current)) {
      if (unansweredTicks > 0) {
        failureDetectorTimeout.answeredWithin(unansweredTicks);
      }
      quietTicks = 0;
      unansweredTicks = 0;
      sentSinceHeard = false;
      suspected = false;
    }
  }

  void tick() {
    boolean wanted = watchers.get() > 0 || sentSinceHeard;
    Channel channel = current != null ? current : dialling;
    quietTicks++;
    heard = current != null && quietTicks <= HEARD_TICKS;
    ticksUntilLookup = Math.max(0, ticksUntilLookup - 1);
    failureDetectorTimeout.tick();
    if (channel == null) {
      if (wanted) {
        dial();
      }
    } else if (unansweredTicks > 0) {
      unansweredTicks++;
      suspected |= failureDetectorTimeout.isExceededBy(unansweredTicks);
      if (unansweredTicks > suspicionTicks + (channel.isActive() ? HANG_UP_TICKS : REDIAL_TICKS)) {
        channel.close();
      }
    } else if (quietTicks >= (wanted ? PING_TICKS : IDLE_PING_TICKS)) {
      unansweredTicks = 1;
      channel.writeAndFlush(Frames.empty(Frames.PING), channel.voidPromise());
    }
    if (watchers.get() > 0 && (suspected || network.isExcluded(node))) {
      network.suspect(node);
    }
  }

  private void dial() {
    InetSocketAddress target = address.get();
    // Netty would look an unresolved name up on this thread.
    Channel channel = target == null || target.isUnresolved() ? null : network.dial(this, target);
    // There may be no socket to be had, if clients hold every file descriptor.
    if (channel == null || !channel.isOpen()) {
      giveUp();
      return;
    }
    dialling = channel;
    unansweredTicks = 1;
    channel.closeFuture().addListener(_ -> closed(channel));
  }

  private void closed(Channel channel) {
    if (channel.equals(current)) {
      current = null;
      unansweredTicks = 1;
    } else if (channel.equals(dialling)) {
      dialling = null;
    } else {
      return;
    }
    if (current == null) {
      giveUp();
    }
  }

  void dropWaiting() {
    for (ByteBuf frame : waiting) {
      unsentBytes.addAndGet(-frame.readableBytes());
      frame.release();
    }
    waiting.clear();
  }

  /** The name may now be another machine's. If the lookup fails, the last address stays in use. */
  private void lookUpAgain() {
    InetSocketAddress known = address.get();
    if (known == null || !NameResolver.isNamed(known) || lookingUp || ticksUntilLookup > 0) {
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

  private void giveUp() {
    lookUpAgain();
    dropWaiting();
    sentSinceHeard = false;
    if (!suspected) {
      suspected = true;
      network.suspect(node);
    }
  }
}
