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
import java.util.stream.Stream;

/** The threads that run a node's machines. */
final class MachineLoopGroup {
  private final EventLoopGroup eventLoops;
  private final List<Worker> workers = new ArrayList<>();
  private final List<RunQueue> queues = new ArrayList<>();

  /** One for each loop, which no other thread runs. */
  private final List<RunQueue> ownQueues = new ArrayList<>();

  /** Those of the workers, or else the loops' own. */
  private final List<RunQueue> queuesByName;

  private final NodeServices nodeServices;

  /** Null until a machine is placed {@link #apart}. */
  private RunQueue queueApart;

  MachineLoopGroup(NodeSettings settings, NodeServices nodeServices, InboundDispatcher dispatcher) {
    this.nodeServices = nodeServices;
    eventLoops = newLoops(settings.eventLoops, "loop");
    var workerThreads = new DefaultThreadFactory("loop-worker");
    for (EventExecutor each : eventLoops) {
      var loop = (TurnEventLoop) each;
      FrameBatcher outbox = nodeServices.network().attach(loop, dispatcher.newListener());
      List<Worker> itsWorkers =
          Stream.generate(() -> new RunQueue(loop, nodeServices))
              .limit(settings.workersPerLoop)
              .map(it -> new Worker(it, outbox.newBranch(), nodeServices, workerThreads))
              .toList();
      workers.addAll(itsWorkers);
      ownQueues.add(new RunQueue(loop, nodeServices));
      RoundTimer rounds = newRoundTimer(settings.eventLoops);
      var machineLoop =
          new MachineLoop(ownQueues.getLast(), itsWorkers, rounds, outbox, nodeServices);
      itsWorkers.forEach(worker -> worker.start(machineLoop::onWorkerDone));
      loop.start(machineLoop);
    }
    queues.addAll(ownQueues);
    workers.forEach(worker -> queues.add(worker.queue));
    queuesByName = workers.isEmpty() ? ownQueues : queues.subList(ownQueues.size(), queues.size());
  }

  private static EventLoopGroup newLoops(int count, String name) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name), Transport.handlers()) {
      @Override
      protected IoEventLoop newChild(
          Executor threads, IoHandlerFactory transport, Object... unused) {
        return new TurnEventLoop(this, threads, transport);
      }
    };
  }

  private static RoundTimer newRoundTimer(int loops) {
    return new RoundTimer(
        loops, RoundTimer.Extension.forThisProcess(), ProcessorLoad.SYSTEM, System.nanoTime());
  }

  /** See {@link MachineBinding#placedApart}. */
  synchronized RunQueue apart() {
    if (queueApart == null) {
      var loop = (TurnEventLoop) newLoops(1, "loop-apart").next();
      queueApart = new RunQueue(loop, nodeServices);
      FrameBatcher outbox = nodeServices.network().newOutbox();
      loop.start(new MachineLoop(queueApart, List.of(), newRoundTimer(1), outbox, nodeServices));
    }
    return queueApart;
  }

  EventLoopGroup eventLoops() {
    return eventLoops;
  }

  List<RunQueue> queues() {
    return queues;
  }

  boolean isConfinedToThisThread(RunQueue queue) {
    return queue.loop.inEventLoop() && ownQueues.contains(queue);
  }

  RunQueue inTurn(long turn) {
    return ownQueues.get(Math.floorMod(turn, ownQueues.size()));
  }

  /** Fibonacci hashing, which spreads numbers evenly even if a node has every twelfth of them. */
  RunQueue byName(String name) {
    int number = name.matches("[0-9]{1,9}") ? Integer.parseInt(name) : name.hashCode();
    return queuesByName.get(
        (int) ((Integer.toUnsignedLong(number * 0x9e3779b9) * queuesByName.size()) >>> 32));
  }

  boolean anyIsCongested(Inbox.Kind kind) {
    for (RunQueue queue : queues) {
      if (queue.isCongested(kind)) {
        return true;
      }
    }
    return false;
  }

  /** Returns once no handler runs. */
  void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    workers.forEach(Worker::close);
    RunQueue apart;
    synchronized (this) {
      apart = queueApart;
    }
    if (apart != null) {
      apart.loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
