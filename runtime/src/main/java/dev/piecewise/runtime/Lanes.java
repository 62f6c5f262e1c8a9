package dev.piecewise.runtime;

import dev.piecewise.runtime.net.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The threads that run a node's machines. */
final class Lanes {
  private final EventLoopGroup eventLoops;
  private final List<Lane> all = new ArrayList<>();

  Lanes(NodeSettings settings, Services services) {
    eventLoops = Transport.newGroup(settings.eventLoops, "loop");
    eventLoops.forEach(loop -> all.add(new Lane((EventLoop) loop, services)));
  }

  EventLoopGroup eventLoops() {
    return eventLoops;
  }

  List<Lane> all() {
    return all;
  }

  Lane inTurn(long turn) {
    return all.get(Math.floorMod(turn, all.size()));
  }

  boolean anyIsCongested() {
    for (Lane lane : all) {
      if (lane.isCongested()) {
        return true;
      }
    }
    return false;
  }

  /** Returns once no handler runs. */
  void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
