package dev.piecewise.runtime;

import dev.piecewise.runtime.net.FrameBatcher;
import dev.piecewise.runtime.net.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The threads that run a node's machines. */
final class MachineLoopGroup {
  private final EventLoopGroup eventLoops;
  private final List<MachineLoop> all = new ArrayList<>();

  MachineLoopGroup(NodeSettings settings, NodeServices nodeServices, InboundDispatcher dispatcher) {
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            settings.eventLoops, new DefaultThreadFactory("loop"), Transport.handlers()) {
          @Override
          protected IoEventLoop newChild(
              Executor threads, IoHandlerFactory transport, Object... unused) {
            return new TurnEventLoop(this, threads, transport);
          }
        };
    for (EventExecutor each : eventLoops) {
      var loop = (TurnEventLoop) each;
      FrameBatcher outbox = nodeServices.network().attach(loop, dispatcher.newListener());
      all.add(new MachineLoop(loop, new RoundTimer(settings.eventLoops), outbox, nodeServices));
      loop.start(all.getLast());
    }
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

  /** Fibonacci hashing, which spreads numbers evenly even if a node has every twelfth of them. */
  MachineLoop byName(String name) {
    int number = name.matches("[0-9]{1,9}") ? Integer.parseInt(name) : name.hashCode();
    return all.get((int) ((Integer.toUnsignedLong(number * 0x9e3779b9) * all.size()) >>> 32));
  }

  boolean anyIsCongested(Inbox.Kind kind) {
    for (MachineLoop machineLoop : all) {
      if (machineLoop.isCongested(kind)) {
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
