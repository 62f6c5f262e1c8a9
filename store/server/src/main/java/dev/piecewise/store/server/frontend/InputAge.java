package dev.piecewise.store.server.frontend;

import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ParsedRequest;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds how long a channel's input may have waited in the kernel, while the node was paused or was
 * not reading. A TXN that waits for too long must not run: its client may have sent it through
 * another node, and that outcome may be forgotten by now.
 *
 * <p>It takes a mark of the time, and later finds that all that had come before the mark has been
 * read: the channel is empty, or has yielded as much as its queue holds. The mark always precedes
 * the finding, so a pause at any point makes input look older, and never younger. A listener has
 * one too, and hands its bound on to each connection that it accepts.
 */
final class InputAge extends ChannelInboundHandlerAdapter {
  /** The least time between marks, in which a client sends what had found no room in the queue. */
  private static final long SETTLING_MILLIS = 100;

  private static final int LOOKS_PER_WAIT = 16;

  private final long longestWaitMillis;
  private final LongSupplier uptime;

  /** All that came before this time has been read. */
  private long readUpTo;

  private long mark;

  /** How many more bytes or connections may be left of those that had come before the mark. */
  private long unreadAtMost;

  /** What {@link #readUpTo} was when the latest input was read. */
  private long inputSince;

  private boolean quiet;
  private Future<?> nextLook;

  /** For a listener that is yet to be bound. */
  InputAge(Duration longestWait, LongSupplier uptime) {
    this(longestWait.toMillis(), uptime, uptime.getAsLong());
  }

  private InputAge(long longestWaitMillis, LongSupplier uptime, long readUpTo) {
    this.longestWaitMillis = longestWaitMillis;
    this.uptime = uptime;
    this.readUpTo = readUpTo;
    this.inputSince = readUpTo;
  }

  /** No input of the channel's latest read came before this time. */
  static long ofLatestRead(Channel channel) {
    InputAge age = channel.pipeline().get(InputAge.class);
    return age == null ? 0 : age.inputSince;
  }

  /**
   * Tells a TXN when it will have waited for too long, given {@link #ofLatestRead} for its bytes.
   */
  static ParsedRequest stamp(ParsedRequest request, long since, Channel channel) {
    InputAge age = channel.pipeline().get(InputAge.class);
    if (age != null && request instanceof Call.Concurrent(Command.RunOnce transaction)) {
      return new Call.Concurrent(transaction.staleAt(since + age.longestWaitMillis));
    }
    return request;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    takeMark(context.channel());
    lookAfter(SETTLING_MILLIS, context.channel());
    context.fireChannelActive();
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
    inputSince = readUpTo;
    boolean emptied = false;
    if (input instanceof ByteBuf bytes) {
      unreadAtMost -= bytes.readableBytes();
      emptied = bytes.isWritable();
    } else if (input instanceof Channel accepted) {
      unreadAtMost--;
      accepted.pipeline().addFirst(new InputAge(longestWaitMillis, uptime, readUpTo));
    }
    if (emptied || unreadAtMost < 0) {
      passMark(context.channel());
    }
    context.fireChannelRead(input);
  }

  /** The event loop polls its channels between two looks, so one that stayed quiet is empty. */
  private void look(Channel channel) {
    boolean reading = channel.config().isAutoRead();
    if (quiet && reading) {
      passMark(channel);
    }
    long restMillis = longestWaitMillis / LOOKS_PER_WAIT;
    long lagMillis = uptime.getAsLong() - readUpTo;
    if (!quiet && reading && uptime.getAsLong() - mark >= SETTLING_MILLIS) {
      quiet = true;
      lookAfter(1, channel);
    } else {
      quiet = false;
      lookAfter(lagMillis > 2 * restMillis ? SETTLING_MILLIS : restMillis, channel);
    }
  }

  private void lookAfter(long millis, Channel channel) {
    nextLook = channel.eventLoop().schedule(() -> look(channel), millis, TimeUnit.MILLISECONDS);
  }

  private void passMark(Channel channel) {
    if (uptime.getAsLong() - mark >= SETTLING_MILLIS) {
      readUpTo = mark;
      takeMark(channel);
    }
  }

  private void takeMark(Channel channel) {
    mark = uptime.getAsLong();
    // Only a listener has a backlog. Linux may allow twice the size that it gives for a buffer.
    Integer backlog = channel.config().getOption(ChannelOption.SO_BACKLOG);
    Integer buffer = channel.isOpen() ? channel.config().getOption(ChannelOption.SO_RCVBUF) : null;
    unreadAtMost = backlog != null ? backlog : 2L * Objects.requireNonNullElse(buffer, 0);
  }
}
