package dev.piecewise.runtime.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;

/**
 * Bounds what all connections together can make a node hold. It never turns a newcomer away, since
 * whoever came first could then keep the real peers out. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
final class ConnectionLimiter {
  /** Those that have not said hello, or said that they are a node whose address is unknown here. */
  static final int MOST_STRANGERS = strangersThatFit(1024);

  /** In frames that have begun to arrive. Any one frame fits. */
  static final long MOST_UNFINISHED_BYTES = 2L * Frames.MAX_BYTES;

  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final Map<Channel, Integer> unfinished = new HashMap<>();
  private final Semaphore moves = new Semaphore(MOST_STRANGERS);
  private long unfinishedBytes;

  /** A node that cannot open a file has to stop, so strangers get an eighth of its descriptors. */
  private static int strangersThatFit(int most) {
    long descriptors =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : 0;
    return descriptors > 0 ? Math.clamp(descriptors / 8, 1, most) : most;
  }

  void entered(Channel channel) {
    Optional<Channel> oldest = addStranger(channel);
    channel.closeFuture().addListener(_ -> left(channel));
    oldest.ifPresent(Channel::close);
  }

  private synchronized Optional<Channel> addStranger(Channel channel) {
    strangers.add(channel);
    return strangers.size() > MOST_STRANGERS
        ? Optional.of(strangers.removeFirst())
        : Optional.empty();
  }

  synchronized void recognized(Channel channel) {
    strangers.remove(channel);
  }

  /** A connection that is on its way to another thread cannot be closed until that thread runs. */
  boolean tryToBeginMove() {
    return moves.tryAcquire();
  }

  void endMove() {
    moves.release();
  }

  /** Notes how much of its next frame a connection has sent. */
  void holds(Channel channel, int bytes) {
    noteUnfinished(channel, bytes).ifPresent(Channel::close);
  }

  /** Returns the connection that holds most, if all together hold too much. */
  private synchronized Optional<Channel> noteUnfinished(Channel channel, int bytes) {
    Integer before = bytes == 0 ? unfinished.remove(channel) : unfinished.put(channel, bytes);
    unfinishedBytes += bytes - (before == null ? 0 : before);
    return bytes > 0 && unfinishedBytes > MOST_UNFINISHED_BYTES
        ? Optional.of(Collections.max(unfinished.entrySet(), Map.Entry.comparingByValue()).getKey())
        : Optional.empty();
  }

  private void left(Channel channel) {
    recognized(channel);
    holds(channel, 0);
  }
}
