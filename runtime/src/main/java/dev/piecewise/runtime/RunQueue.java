package dev.piecewise.runtime;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.net.FrameBatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The inputs and timers of some machines, whose handlers never run at the same time. It belongs to
 * a {@link MachineLoop}, which runs it or lends it to a {@link Worker}.
 *
 * <p>Other threads may only {@link #post} and ask {@link #isCongested}.
 */
final class RunQueue {
  /** A turn takes so many inputs from each inbox, and so many timers. */
  private static final int TURN_ARRIVALS = 256;

  private static final int TURN_INPUTS = 32 * TURN_ARRIVALS;

  /** What one run leaves for the loop to do, and to pace itself by. */
  record Outcome(
      RunQueue queue, List<LoopTask> afterSync, int peerMessages, long nanos, boolean caughtUp) {}

  final TurnEventLoop loop;
  private final NodeServices nodeServices;
  private final Inbox urgent = new Inbox();
  private final Inbox local = new Inbox();
  private final Inbox remote = new Inbox();
  private final Timers timers = new Timers();
  private final SuspicionWaiters suspicionWaiters;
  private final CrossQueueBatch crossQueueBatch = new CrossQueueBatch(Inbox.Kind.LOCAL);
  private Queue<LoopTask> ready = new ArrayDeque<>();
  private List<TimerEvent> soon = List.of();
  private List<Envelope> sent = List.of();
  private List<LoopTask> afterSync = List.of();
  private int peerMessages;
  private int turnsWithoutArrivals;

  RunQueue(TurnEventLoop loop, NodeServices nodeServices) {
    this.loop = loop;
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
    loop.interruptPoll();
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
    pass(child.runQueue, new LoopTask.Start(child));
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

  /** Null if there is none. */
  TimerEvent earliestTimer() {
    return timers.earliest();
  }

  boolean isDue(long nowNanos) {
    TimerEvent earliest = timers.earliest();
    return hasWork() || (earliest != null && earliest.deadlineNanos - nowNanos <= 0);
  }

  /**
   * Runs handlers until none is ready or the turn is used up.
   *
   * @param outbox takes what they send to other nodes
   */
  Outcome run(FrameBatcher outbox) {
    long startNanos = System.nanoTime();
    peerMessages = 0;
    renewLists();
    boolean tookAll = admit(startNanos);
    runHandlers(outbox);
    if (tookAll && ready.isEmpty() && !local.isEmpty()) {
      // Mostly syncs that have ended meanwhile, whose acknowledgements would wait a whole round.
      tookAll = local.drainTo(ready, TURN_ARRIVALS) < TURN_ARRIVALS;
      runHandlers(outbox);
    }
    crossQueueBatch.flush();
    return new Outcome(
        this, afterSync, peerMessages, System.nanoTime() - startNanos, tookAll && ready.isEmpty());
  }

  /**
   * G1 follows each store of a new object into an old one with a memory fence, which waits for all
   * that the handler has just allocated to reach the cache. Lists that are always new need none.
   */
  private void renewLists() {
    if (ready.isEmpty()) {
      ready = new ArrayDeque<>(TURN_ARRIVALS / 2);
    }
    soon = new ArrayList<>();
    sent = new ArrayList<>();
    afterSync = new ArrayList<>();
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
    int room = Math.max(1, TURN_ARRIVALS - ready.size());
    int urgentInputs = urgent.drainTo(ready, room);
    int localInputs = local.drainTo(ready, room);
    int remoteInputs = remote.drainTo(ready, room);
    int dueTimers = readyDueTimers(nowNanos, room);
    peerMessages = urgentInputs + remoteInputs;
    return Math.max(Math.max(urgentInputs, remoteInputs), Math.max(localInputs, dueTimers)) < room;
  }

  private void runHandlers(FrameBatcher outbox) {
    for (int handled = 0; handled < TURN_INPUTS; handled++) {
      if (nodeServices.health().hasEnded()) {
        return;
      }
      if (ready.isEmpty()) {
        readySoon();
      }
      LoopTask loopTask = ready.poll();
      if (loopTask == null) {
        break;
      }
      handle(loopTask);
      routeSent(outbox);
    }
    readySoon();
    if (ready.size() > Inbox.MAX_INPUTS) {
      throw new IllegalStateException("machines are sending to each other without limit");
    }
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

  private void routeSent(FrameBatcher outbox) {
    for (int i = 0; i < sent.size(); i++) {
      Envelope envelope = sent.get(i);
      if (envelope.to().node() != nodeServices.node()) {
        outbox.add(envelope);
        continue;
      }
      MachineInstance machineInstance = nodeServices.directory().find(envelope.to());
      if (machineInstance == null) {
        nodeServices.health().mark(MachineRegistry.UNDELIVERABLE);
      } else {
        pass(machineInstance.runQueue, new LoopTask.Message(machineInstance, envelope.message()));
        if (machineInstance.runQueue != this) {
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
      pass(to.runQueue, new LoopTask.Chore(() -> mail.pool().add(-bytes)));
    }
  }

  private void pass(RunQueue runQueue, LoopTask loopTask) {
    if (runQueue == this) {
      ready.add(loopTask);
    } else {
      crossQueueBatch.add(runQueue, loopTask, 0);
    }
  }

  private void readySoon() {
    if (!soon.isEmpty()) {
      for (int i = 0; i < soon.size(); i++) {
        ready.add(soon.get(i));
      }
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
}
