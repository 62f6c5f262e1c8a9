package dev.piecewise.runtime;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.net.FrameBatcher;
import dev.piecewise.runtime.net.Network;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread and its machines. It works in <em>turns</em>: it takes what has arrived, runs handlers
 * until none is ready or the turn is used up, and only then passes on what they sent to other
 * threads and nodes. Between turns, an event loop serves its sockets.
 *
 * <p>On a busy node, a lane that has caught up sleeps until the {@link Network} starts the next
 * round, or a sync ends. So each turn has more to batch, and no single client wakes it.
 *
 * <p>Other threads may only {@link #post}, {@link #wake} it and ask {@link #isCongested}.
 */
final class MachineLoop {
  private static final int TURN_ARRIVALS = 256;
  private static final int TURN_INPUTS = 16 * TURN_ARRIVALS;

  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  final EventLoop executor;

  private final NodeServices nodeServices;
  private final Inbox inbox = new Inbox();
  private final Queue<LoopTask> ready = new ArrayDeque<>();
  private final List<TimerEvent> soon = new ArrayList<>();

  private final Timers timers = new Timers();
  private final SuspicionWaiters suspicionWaiters;
  private final List<Envelope> sent = new ArrayList<>();
  private final CrossLoopBatch crossLoopBatch = new CrossLoopBatch();
  private final FrameBatcher frameBatcher;
  private final AtomicBoolean turnComing = new AtomicBoolean();
  private final Runnable turn = this::turn;
  private List<LoopTask> afterSync = new ArrayList<>();
  private volatile Thread thread;
  private Future<?> alarm;
  private long alarmNanos;

  MachineLoop(EventLoop executor, NodeServices nodeServices) {
    this.executor = executor;
    this.nodeServices = nodeServices;
    suspicionWaiters = new SuspicionWaiters(nodeServices.node(), nodeServices.network());
    frameBatcher = nodeServices.network().newOutbox();
  }

  void post(LoopTask loopTask) {
    post(List.of(loopTask), 0);
  }

  void post(List<LoopTask> inputs, long knownBytes) {
    if (nodeServices.health().hasEnded()) {
      return;
    }
    if (!inbox.add(inputs, knownBytes)) {
      nodeServices.health().fail(new IllegalStateException("a thread's inbox has overflowed"));
    }
    askForTurn();
  }

  /** Ends its wait for the next round. */
  void wake() {
    LockSupport.unpark(thread);
  }

  boolean isCongested() {
    return inbox.isCongested();
  }

  /** Held until the handler returns, which makes a handler one step, as it is in the checker. */
  void send(Ref<?> to, Object message) {
    sent.add(new Envelope(to, message));
  }

  /** Not before the handler returns, so the child finds all that its creator made. */
  void start(MachineInstance child) {
    pass(child.machineLoop, new LoopTask.Start(child));
  }

  void setTimer(TimerEvent timerEvent, long delayNanos) {
    timerEvent.deadlineNanos = System.nanoTime() + delayNanos;
    timers.add(timerEvent);
  }

  void onSuspicion(int node, TimerEvent timerEvent) {
    suspicionWaiters.add(node, timerEvent);
  }

  void soon(TimerEvent timerEvent) {
    soon.add(timerEvent);
  }

  /** One sync of the shared log, at the end of the turn, serves all who ask during it. */
  void syncSharedLog(LoopTask.Synced synced) {
    afterSync.add(synced);
  }

  void disarm(TimerEvent timerEvent) {
    if (timerEvent.heapIndex != TimerEvent.NOWHERE) {
      timers.remove(timerEvent);
    } else if (timerEvent.watchedNode != TimerEvent.NOWHERE) {
      suspicionWaiters.remove(timerEvent);
    }
  }

  void suspect(int node) {
    ready.addAll(suspicionWaiters.take(node));
  }

  private void askForTurn() {
    if (!turnComing.get() && turnComing.compareAndSet(false, true)) {
      try {
        executor.execute(turn);
      } catch (RejectedExecutionException e) {
        nodeServices.health().fail(e);
      }
    }
  }

  private void turn() {
    try {
      // Taking no more than a turn can handle leaves any backlog where it is measured.
      long startNanos = System.nanoTime();
      // Arrivals get some of every turn, even if machines here keep each other busy.
      int room = Math.max(1, TURN_ARRIVALS - ready.size());
      int arrivals = inbox.drainTo(ready, room);
      readyDueTimers(startNanos);

      if (!runHandlers()) {
        return;
      }
      startSync();
      crossLoopBatch.flush();
      frameBatcher.flush();
      setAlarm();
      markIfSlow("runtime: slow turns", startNanos);
      if (ready.isEmpty() && arrivals < room) {
        awaitNextRound();
      }
      if (!ready.isEmpty() || !inbox.isEmpty()) {
        // Scheduled even if it is due at once: an event loop runs all its plain tasks, and those
        // that they add, before it looks at its sockets again.
        var _ = executor.schedule(turn, 0, TimeUnit.NANOSECONDS);
        return;
      }
      turnComing.set(false);
      if (!inbox.isEmpty()) {
        askForTurn();
      }
    } catch (RuntimeException | Error e) {
      nodeServices.health().fail(e);
    } finally {
      frameBatcher.discard();
    }
  }

  /** The network has no rounds while no peer speaks, so the wait has a limit of its own. */
  private void awaitNextRound() {
    thread = Thread.currentThread();
    LockSupport.parkNanos(2 * nodeServices.network().roundNanos());
  }

  private void startSync() {
    if (!afterSync.isEmpty()) {
      List<LoopTask> waiting = afterSync;
      afterSync = new ArrayList<>();
      long startNanos = System.nanoTime();
      nodeServices
          .folder()
          .sync(
              StorageKind.SHARED_LOG,
              () -> {
                post(waiting, 0);
                wake();
                markIfSlow("runtime: slow syncs", startNanos);
              });
    }
  }

  private void markIfSlow(String mark, long startNanos) {
    if (System.nanoTime() - startNanos >= SLOW_NANOS) {
      nodeServices.health().mark(mark);
    }
  }

  /** Returns false if the node has ended. */
  private boolean runHandlers() {
    for (int handled = 0; handled < TURN_INPUTS; handled++) {
      if (nodeServices.health().hasEnded()) {
        return false;
      }
      if (ready.isEmpty()) {
        readySoon();
      }
      LoopTask loopTask = ready.poll();
      if (loopTask == null) {
        break;
      }
      handle(loopTask);
      routeSent();
    }
    readySoon();
    if (ready.size() > Inbox.MAX_INPUTS) {
      throw new IllegalStateException("machines are sending to each other without limit");
    }
    return true;
  }

  private void handle(LoopTask loopTask) {
    switch (loopTask) {
      case LoopTask.Message(MachineInstance to, Object message) -> to.receive(message);
      case LoopTask.Letter(MachineInstance to, byte[] bytes, int offset, int length) -> {
        Envelope envelope = nodeServices.network().open(bytes, offset, length);
        if (envelope != null) {
          to.receiveFromPeer(envelope.message());
        }
      }
      case TimerEvent timerEvent -> timerEvent.machineInstance.remindIfArmed(timerEvent);
      case LoopTask.Synced(MachineInstance to, Object reminder) -> to.remind(reminder);
      case LoopTask.Start(MachineInstance machineInstance) -> machineInstance.startIfNew();
      case LoopTask.Chore(Runnable work) -> work.run();
    }
  }

  private void routeSent() {
    for (int i = 0; i < sent.size(); i++) {
      Envelope envelope = sent.get(i);
      if (envelope.to().node() != nodeServices.node()) {
        frameBatcher.add(envelope);
        continue;
      }
      MachineInstance machineInstance = nodeServices.directory().find(envelope.to());
      if (machineInstance == null) {
        nodeServices.health().mark(MachineRegistry.UNDELIVERABLE);
      } else {
        pass(
            machineInstance.machineLoop, new LoopTask.Message(machineInstance, envelope.message()));
        if (machineInstance.machineLoop != this) {
          countUntilHandled(machineInstance, envelope.message());
        }
      }
    }
    sent.clear();
  }

  private void countUntilHandled(MachineInstance to, Object message) {
    MachineBinding.Mail mail = to.machineBinding.mail();
    long bytes = mail.bytes().applyAsLong(message);
    if (bytes >= MemoryPool.SMALL_BYTES) {
      mail.pool().add(bytes);
      pass(to.machineLoop, new LoopTask.Chore(() -> mail.pool().add(-bytes)));
    }
  }

  private void pass(MachineLoop machineLoop, LoopTask loopTask) {
    if (machineLoop == this) {
      ready.add(loopTask);
    } else {
      crossLoopBatch.add(machineLoop, loopTask, 0);
    }
  }

  private void readySoon() {
    if (!soon.isEmpty()) {
      ready.addAll(soon);
      soon.clear();
    }
  }

  private void readyDueTimers(long now) {
    for (TimerEvent timer = timers.earliest();
        timer != null && timer.deadlineNanos - now <= 0;
        timer = timers.earliest()) {
      timers.remove(timer);
      ready.add(timer);
    }
  }

  /** An alarm that is too early costs an empty turn, which is cheaper than moving it each time. */
  private void setAlarm() {
    TimerEvent earliest = timers.earliest();
    if (earliest == null || (alarm != null && alarmNanos - earliest.deadlineNanos <= 0)) {
      return;
    }
    if (alarm != null) {
      alarm.cancel(false);
    }
    alarmNanos = earliest.deadlineNanos;
    alarm = executor.schedule(this::ring, alarmNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void ring() {
    alarm = null;
    askForTurn();
  }
}
