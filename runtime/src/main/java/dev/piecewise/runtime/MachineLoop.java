package dev.piecewise.runtime;

import dev.piecewise.runtime.net.FrameBatcher;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread, with its {@link RunQueue}s and its sockets to clients and peers. It polls the sockets
 * and then takes a <em>turn</em>: it runs each queue, asks for one sync, and only then passes on
 * what the handlers sent, with one write to each peer.
 *
 * <p>A quiet loop blocks in its poll. A busy one that has caught up sleeps until its next
 * <em>round</em>, so each turn has more to batch, and no single message wakes it. A heavily loaded
 * one lends every queue but its own to a {@link Worker}, and still does all reading and writing. It
 * then waits for the workers before it writes, though not beyond the round, so that what they send
 * goes out in the same writes. After that wait it polls once more and runs its own queue again,
 * whose answers so gain a round. See journal/shorter-hops.md.
 */
final class MachineLoop {
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final TurnEventLoop executor;
  private final RunQueue ownQueue;
  private final Worker[] workers;
  private final RoundTimer rounds;
  private final FrameBatcher outbox;
  private final NodeServices nodeServices;
  private final List<RunQueue.Outcome> awaitingSync = new ArrayList<>();
  private Future<?> alarm;
  private long alarmNanos;

  /** It has waited for its workers, and writes after the next poll. */
  private boolean isWriteDue;

  /** The loop's thread while it waits for its workers, and otherwise null. */
  private volatile Thread awaitingWorkers;

  MachineLoop(
      RunQueue ownQueue,
      List<Worker> workers,
      RoundTimer rounds,
      FrameBatcher outbox,
      NodeServices nodeServices) {
    this.executor = ownQueue.loop;
    this.ownQueue = ownQueue;
    this.workers = workers.toArray(Worker[]::new);
    this.rounds = rounds;
    this.outbox = outbox;
    this.nodeServices = nodeServices;
  }

  boolean hasWork() {
    for (Worker worker : workers) {
      if (worker.isDone() || (worker.isIdle() && worker.queue.hasWork())) {
        return true;
      }
    }
    return isWriteDue || ownQueue.hasWork();
  }

  /** Takes a turn, and returns when the sockets should be polled again. */
  void turn() {
    try {
      long startNanos = System.nanoTime();
      if (isWriteDue) {
        isWriteDue = false;
        boolean caughtUp = runHere(ownQueue, startNanos);
        caughtUp &= collectFromWorkers();
        endRound(startNanos, caughtUp);
        return;
      }
      boolean caughtUp = runQueues(startNanos);
      if (caughtUp && isAnyWorkerRunning()) {
        markIfSlow(System.nanoTime() - startNanos);
        awaitWorkers();
        isWriteDue = true;
      } else {
        boolean workersCaughtUp = collectOrLendAgain(startNanos);
        endRound(startNanos, caughtUp && workersCaughtUp);
      }
    } catch (RuntimeException | Error e) {
      nodeServices.health().fail(e);
    }
  }

  private void endRound(long startNanos, boolean sleeps) {
    if (nodeServices.health().hasEnded()) {
      return;
    }
    startSync();
    outbox.flush();
    setAlarm();
    markIfSlow(System.nanoTime() - startNanos);
    if (sleeps) {
      awaitNextRound();
    }
    rounds.beginRound(System.nanoTime());
  }

  /** Returns whether nothing is left that this thread should do at once. */
  private boolean runQueues(long startNanos) {
    collectFromWorkers();
    for (Worker worker : workers) {
      lendIfLoaded(worker, startNanos);
    }
    boolean caughtUp = runHere(ownQueue, startNanos);
    for (Worker worker : workers) {
      if (worker.isIdle() || (rounds.areWorkersCrowdedOut() && worker.tryToTakeBack())) {
        caughtUp &= runHere(worker.queue, startNanos);
      }
    }
    return caughtUp;
  }

  /** Returns whether the queues of those that were done have caught up. */
  private boolean collectFromWorkers() {
    boolean caughtUp = true;
    for (Worker worker : workers) {
      if (worker.isDone()) {
        caughtUp &= collect(worker);
      }
    }
    return caughtUp;
  }

  /** Returns false if a worker's queue is left with more for this thread to do. */
  private boolean collectOrLendAgain(long startNanos) {
    boolean caughtUp = true;
    for (Worker worker : workers) {
      if (worker.isDone()) {
        // One that began in an earlier turn has not seen this turn's arrivals.
        boolean isBehind = !collect(worker) || worker.lentAtNanos() != startNanos;
        caughtUp &= !isBehind || lendIfLoaded(worker, startNanos);
      }
    }
    return caughtUp;
  }

  private boolean isAnyWorkerRunning() {
    for (Worker worker : workers) {
      if (!worker.isIdle() && !worker.isDone()) {
        return true;
      }
    }
    return false;
  }

  private boolean lendIfLoaded(Worker worker, long nowNanos) {
    boolean lends = rounds.needsWorkers() && worker.isIdle() && worker.queue.isDue(nowNanos);
    if (lends) {
      worker.lend(nowNanos);
    }
    return lends;
  }

  private boolean runHere(RunQueue queue, long nowNanos) {
    if (!queue.isDue(nowNanos)) {
      return true;
    }
    RunQueue.Outcome outcome = queue.run(outbox);
    // The round ends before this queue is next lent, so its syncs keep their order.
    if (!outcome.afterSync().isEmpty()) {
      awaitingSync.add(outcome);
    }
    return account(outcome);
  }

  private boolean collect(Worker worker) {
    RunQueue.Outcome outcome = worker.collect(outbox);
    markIfSlow(outcome.nanos());
    return account(outcome);
  }

  /** Returns whether the queue has caught up. */
  private boolean account(RunQueue.Outcome outcome) {
    rounds.count(outcome.peerMessages(), outcome.nanos());
    return outcome.caughtUp();
  }

  private void startSync() {
    if (awaitingSync.isEmpty()) {
      return;
    }
    LogSync.start(List.copyOf(awaitingSync), nodeServices);
    awaitingSync.clear();
  }

  private void markIfSlow(long nanos) {
    if (nanos >= SLOW_NANOS) {
      nodeServices.health().mark("runtime: slow turns");
    }
  }

  /** Sleeps outside the event loop's own wait, where no socket and no other thread wakes it. */
  private void awaitNextRound() {
    while (nanosToNextRound() > 0) {
      LockSupport.parkNanos(nanosToNextRound());
    }
  }

  /** The same, but the last worker to end wakes it. */
  private void awaitWorkers() {
    awaitingWorkers = Thread.currentThread();
    while (isAnyWorkerRunning() && nanosToNextRound() > 0) {
      LockSupport.parkNanos(nanosToNextRound());
    }
    awaitingWorkers = null;
  }

  private long nanosToNextRound() {
    return rounds.nextRoundNanos() - System.nanoTime();
  }

  /** Each worker calls this on its own thread, once it is done. */
  void onWorkerDone() {
    executor.interruptPoll();
    Thread waiter = awaitingWorkers;
    if (waiter != null && !isAnyWorkerRunning()) {
      LockSupport.unpark(waiter);
    }
  }

  /** A queue that is lent has its timers looked at when it comes back. */
  private void setAlarm() {
    setAlarm(ownQueue.earliestTimer());
    for (Worker worker : workers) {
      if (worker.isIdle()) {
        setAlarm(worker.queue.earliestTimer());
      }
    }
  }

  /** An alarm that is too early costs an empty turn, which is cheaper than moving it each time. */
  private void setAlarm(TimerEvent earliest) {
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
