package dev.piecewise.runtime;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;

/**
 * A Netty event loop that gives a {@link MachineLoop} a turn each time it has polled its sockets
 * and run its own tasks.
 */
final class TurnEventLoop extends SingleThreadIoEventLoop {
  private MachineLoop machineLoop;

  TurnEventLoop(IoEventLoopGroup group, Executor threads, IoHandlerFactory transport) {
    super(group, threads, transport);
  }

  /** Comes before any other use. Netty starts the thread at its first task. */
  void start(MachineLoop driven) {
    machineLoop = driven;
    execute(() -> {});
  }

  /** Ends a poll that is blocked, and costs next to nothing otherwise. Any thread may. */
  void interruptPoll() {
    wakeup(false);
  }

  /** Keeps the poll from blocking. */
  @Override
  protected boolean hasTasks() {
    return machineLoop.hasWork() || super.hasTasks();
  }

  @Override
  protected int runIo() {
    machineLoop.turn();
    return super.runIo();
  }
}
