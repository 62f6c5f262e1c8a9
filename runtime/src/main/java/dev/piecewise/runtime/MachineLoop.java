package dev.piecewise.runtime;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.net.FrameBatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * One thread, with its machines and its sockets to clients and peers. It polls the sockets and then
 * takes a <em>turn</em>: it runs handlers until none is ready or the turn is used up, asks for one
 * sync, and only then passes on what they sent, with one write to each peer.
 *
 * <p>A quiet loop blocks in its poll. A busy one that has caught up sleeps until its next
 * <em>round</em>, so each turn has more to batch, and no single message wakes it.
 *
 * <p>Other threads may only {@link #post} and ask {@link #isCongested}.
 */
final class MachineLoop {
  /** A turn takes so many inputs from each inbox, and so many timers. */
  private static final int TURN_ARRIVALS = 256;

  private static final int TURN_INPUTS = 32 * TURN_ARRIVALS;

  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  final TurnEventLoop executor;

  private final NodeServices nodeServices;
  private final RoundTimer rounds;
  private final Inbox urgent = new Inbox();
  private final Inbox local = new Inbox();
  private final Inbox remote = new Inbox();
  private final Queue<LoopTask> ready = new ArrayDeque<>();
  private final List<TimerEvent> soon = new ArrayList<>();

  private final Timers timers = new Timers();
  private final SuspicionWaiters suspicionWaiters;
  private final List<Envelope> sent = new ArrayList<>();
  private final CrossLoopBatch crossLoopBatch = new CrossLoopBatch(Inbox.Kind.LOCAL);
  private final FrameBatcher frameBatcher;
  private List<LoopTask> afterSync = new ArrayList<>();
  private Future<?> alarm;
  private long alarmNanos;
  private int turnsWithoutArrivals;

  MachineLoop(
      TurnEventLoop executor,
      RoundTimer rounds,
      FrameBatcher frameBatcher,
      NodeServices nodeServices) {
    this.executor = executor;
    this.rounds = rounds;
    this.frameBatcher = frameBatcher;
    this.nodeServices = nodeServices;
    suspicionWaiters = new SuspicionWaiters(nodeServices.node(), nodeServices.network());
  }

  void post(LoopTask loopTask) {
    post(Inbox.Kind.LOCAL, List.of(loopTask), 0);
  }

  void post(Inbox.Kind kind, List<LoopTask> inputs, long knownBytes) {
    if (nodeServices.health().hasEnded()) {
      return;
    }
    if (!inbox(kind).add(inputs, knownBytes)) {
      nodeServices.health().fail(new IllegalStateException("a thread's inbox has overflowed"));
    }
    executor.interruptPoll();
  }

  boolean isCongested(Inbox.Kind kind) {
    return inbox(kind).isCongested();
  }

  private Inbox inbox(Inbox.Kind kind) {
    return switch (kind) {
      case URGENT -> urgent;
      case LOCAL -> local;
      case REMOTE -> remote;
    };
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

  boolean hasWork() {
    return !(ready.isEmpty() && urgent.isEmpty() && local.isEmpty() && remote.isEmpty())
        && !nodeServices.health().hasEnded();
  }

  /** Takes a turn, and returns when the sockets should be polled again. */
  void turn() {
    try {
      long startNanos = System.nanoTime();
      boolean tookAll = admit(startNanos);
      if (!runHandlers()) {
        return;
      }
      startSync();
      crossLoopBatch.flush();
      frameBatcher.flush();
      setAlarm();
      markIfSlow("runtime: slow turns", startNanos);
      nodeServices.health().mark(tookAll ? "turns" : "full");
      if (tookAll && ready.isEmpty()) {
        rounds.awaitNextRound();
      }
    } catch (RuntimeException | Error e) {
      nodeServices.health().fail(e);
    } finally {
      frameBatcher.discard();
    }
  }

  /**
   * Readies about as much as a turn can handle, which leaves any backlog where it is bounded: in an
   * inbox, or among the timers. Returns whether nothing was left.
   */
  private boolean admit(long nowNanos) {
    // Machines that keep each other busy for ever must not shut everything else out.
    if (ready.size() >= TURN_INPUTS && turnsWithoutArrivals++ < ready.size() / TURN_INPUTS) {
      return false;
    }
    turnsWithoutArrivals = 0;
    int room = Math.max(1, Knobs.arrivals - ready.size());
    int urgentInputs = urgent.drainTo(ready, room);
    int localInputs = local.drainTo(ready, room);
    int remoteInputs = remote.drainTo(ready, room);
    int dueTimers = readyDueTimers(nowNanos, room);
    rounds.countMessages(urgentInputs + remoteInputs);
    return Math.max(Math.max(urgentInputs, remoteInputs), Math.max(localInputs, dueTimers)) < room;
  }

  private void startSync() {
    if (!afterSync.isEmpty()) {
      Thread thread = Thread.currentThread();
      List<LoopTask> waiting = afterSync;
      afterSync = new ArrayList<>();
      long startNanos = System.nanoTime();
      nodeServices
          .folder()
          .sync(
              StorageKind.SHARED_LOG,
              () -> {
                post(Inbox.Kind.LOCAL, waiting, 0);
 if (Knobs.syncWakes) { java.util.concurrent.locks.LockSupport.unpark(thread); }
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

  private int readyDueTimers(long nowNanos, int most) {
    for (int taken = 0; taken < most; taken++) {
      TimerEvent timer = timers.earliest();
      if (timer == null || timer.deadlineNanos - nowNanos > 0) {
        return taken;
      }
      timers.remove(timer);
      ready.add(timer);
    }
    return most;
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

  /** A turn follows every task. */
  private void ring() {
    alarm = null;
  }
}
