package dev.piecewise.store.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells when a channel's input arrived. That is when it is read, unless it may have waited in the
 * kernel while the node was paused or was not reading. Then it is the earliest possible time.
 *
 * <p>It takes a mark of the time, and later finds that all that had come before the mark has been
 * read: the channel is empty, or has yielded as much as its queue holds. The mark always precedes
 * the finding, so a pause at any point makes input look older, and never younger. A listener has
 * one too, and hands its bound on to each connection that it accepts.
 */
final class InputAge extends ChannelDuplexHandler {
  private enum Event {
    PAUSE_ENDED
  }

  /** The least time between marks, in which a client sends what had found no room in the queue. */
  private static final long SETTLING_MILLIS = 100;

  private final PauseDetector pauses;

  /** All that came before this time has been read. */
  private long readUpTo;

  private long mark;

  /** How many more bytes or connections may be left of those that had come before the mark. */
  private long unreadAtMost;

  /** When the latest input arrived. */
  private long arrivedMillis;

  /** What is read before this time may have waited, since the channel was not being read. */
  private long heldBackUntil = Long.MIN_VALUE;

  private boolean quiet;
  private Future<?> nextLook;

  /** For a listener that is yet to be bound. */
  InputAge(PauseDetector pauses) {
    this(pauses, pauses.nowMillis());
  }

  private InputAge(PauseDetector pauses, long readUpTo) {
    this.pauses = pauses;
    this.readUpTo = readUpTo;
    this.arrivedMillis = readUpTo;
  }

  static long ofLatestRead(Channel channel) {
    InputAge age = channel.pipeline().get(InputAge.class);
    return age == null ? 0 : age.arrivedMillis;
  }

  static boolean satOutAPause(long arrivedMillis, Channel channel) {
    InputAge age = channel.pipeline().get(InputAge.class);
    return age != null && arrivedMillis < age.pauses.pausedUntilMillis();
  }

  /** The clock by which a channel's input arrives. Any thread may read it. */
  static LongSupplier clockOf(Channel channel) {
    InputAge age = channel.pipeline().get(InputAge.class);
    return age == null ? () -> 0 : age.pauses::nowMillis;
  }

  /**
   * After a pause, finds out soon that an idle channel has nothing from before it. Any thread may
   * call this.
   */
  static void catchUp(Channel channel) {
    channel.pipeline().fireUserEventTriggered(Event.PAUSE_ENDED);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == Event.PAUSE_ENDED) {
      startOver(context.channel());
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startOver(context.channel());
    context.fireChannelActive();
  }

  private void startOver(Channel channel) {
    quiet = false;
    takeMark(channel);
    lookAfter(SETTLING_MILLIS, channel);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (nextLook != null) {
      nextLook.cancel(false);
    }
    context.fireChannelInactive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    quiet = false;
    long nowMillis = pauses.nowMillis();
    boolean mayHaveWaited = readUpTo < pauses.pausedUntilMillis() || nowMillis < heldBackUntil;
    arrivedMillis = mayHaveWaited ? Math.max(arrivedMillis, readUpTo) : nowMillis;
    boolean emptied = false;
    if (input instanceof ByteBuf bytes) {
      unreadAtMost -= bytes.readableBytes();
      emptied = bytes.isWritable();
    } else if (input instanceof Channel accepted) {
      unreadAtMost--;
      accepted.pipeline().addFirst(new InputAge(pauses, readUpTo));
    }
    if (emptied || unreadAtMost < 0) {
      passMark(context.channel());
    }
    context.fireChannelRead(input);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    if (!context.channel().config().isAutoRead()) {
      heldBackUntil = Long.MAX_VALUE;
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (heldBackUntil == Long.MAX_VALUE) {
      heldBackUntil = pauses.nowMillis() + SETTLING_MILLIS;
    }
    context.read();
  }

  /** The event loop polls its channels between two looks, so one that stayed quiet is empty. */
  private void look(Channel channel) {
    boolean reading = channel.config().isAutoRead();
    if (quiet && reading) {
      passMark(channel);
    }
    quiet = !quiet && reading && pauses.nowMillis() - mark >= SETTLING_MILLIS;
    if (readUpTo < pauses.pausedUntilMillis()) {
      lookAfter(quiet ? 1 : SETTLING_MILLIS, channel);
    }
  }

  private void lookAfter(long millis, Channel channel) {
    if (nextLook != null) {
      nextLook.cancel(false);
    }
    nextLook = channel.eventLoop().schedule(() -> look(channel), millis, TimeUnit.MILLISECONDS);
  }

  private void passMark(Channel channel) {
    if (pauses.nowMillis() - mark >= SETTLING_MILLIS) {
      readUpTo = mark;
      takeMark(channel);
    }
  }

  private void takeMark(Channel channel) {
    mark = pauses.nowMillis();
    // Only a listener has a backlog. Linux may allow twice the size that it gives for a buffer.
    Integer backlog = channel.config().getOption(ChannelOption.SO_BACKLOG);
    Integer buffer = channel.isOpen() ? channel.config().getOption(ChannelOption.SO_RCVBUF) : null;
    unreadAtMost = backlog != null ? backlog : 2L * Objects.requireNonNullElse(buffer, 0);
  }
}
