package dev.piecewise.runtime;

import dev.piecewise.runtime.net.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The threads that run a node's machines. */
final class Lanes {
  private final EventLoopGroup eventLoops;
  private final EventExecutorGroup storageThreads;
  private final List<Lane> all = new ArrayList<>();

  Lanes(NodeSettings settings, Services services) {
    eventLoops = Transport.newGroup(settings.eventLoops, "loop");
    storageThreads =
        new DefaultEventExecutorGroup(settings.storageThreads, new DefaultThreadFactory("storage"));
    storageThreads.forEach(
        thread -> all.add(new Lane(thread, Pool.STORAGE_THREADS, List.of(), services)));
    List<Lane> storage = List.copyOf(all);
    eventLoops.forEach(loop -> all.add(new Lane(loop, Pool.EVENT_LOOPS, storage, services)));
  }

  EventLoopGroup eventLoops() {
    return eventLoops;
  }

  List<Lane> all() {
    return all;
  }

  Lane inTurn(Pool pool, long turn) {
    List<Lane> choices = all.stream().filter(lane -> lane.pool == pool).toList();
    return choices.get(Math.floorMod(turn, choices.size()));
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
    storageThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
