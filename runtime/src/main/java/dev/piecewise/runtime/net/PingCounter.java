package dev.piecewise.runtime.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.concurrent.CompletableFuture;

/**
 * Counts one connection's pings and pongs, on its thread. A pong names no ping, but the nth answers
 * the nth ping or a later one. So a pong that has waited in a socket is never taken for a new one.
 */
final class PingCounter {
  private static final AttributeKey<PingCounter> KEY = AttributeKey.valueOf("pings");

  private long pings;
  private long pongs;
  private long awaitedPongs;

  /** Null unless a round trip is under way. */
  private CompletableFuture<Void> roundTrip;

  static PingCounter of(Channel channel) {
    if (channel.attr(KEY).get() == null) {
      channel.attr(KEY).set(new PingCounter());
    }
    return channel.attr(KEY).get();
  }

  static void ping(Channel channel) {
    of(channel).pings++;
    var _ = channel.writeAndFlush(Frames.empty(Frames.PING), channel.voidPromise());
  }

  /** Completes the future once the last ping has been answered. An earlier one is given up. */
  void awaitLastPing(CompletableFuture<Void> answered) {
    roundTrip = answered;
    awaitedPongs = pings;
  }

  boolean isAwaiting() {
    return roundTrip != null;
  }

  void onPong() {
    if (++pongs >= awaitedPongs && roundTrip != null) {
      roundTrip.complete(null);
      roundTrip = null;
    }
  }
}
