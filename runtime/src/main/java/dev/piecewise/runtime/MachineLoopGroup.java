package dev.piecewise.runtime;

import dev.piecewise.runtime.net.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The threads that run a node's machines. */
final class MachineLoopGroup {
  private final EventLoopGroup eventLoops;
  private final List<MachineLoop> all = new ArrayList<>();

  MachineLoopGroup(NodeSettings settings, NodeServices nodeServices) {
    eventLoops = Transport.newGroup(settings.eventLoops, "loop");
    eventLoops.forEach(loop -> all.add(new MachineLoop((EventLoop) loop, nodeServices)));
  }

  EventLoopGroup eventLoops() {
    return eventLoops;
  }

  List<MachineLoop> all() {
    return all;
  }

  MachineLoop inTurn(long turn) {
    return all.get(Math.floorMod(turn, all.size()));
  }

  boolean anyIsCongested() {
    for (MachineLoop machineLoop : all) {
      if (machineLoop.isCongested()) {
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
