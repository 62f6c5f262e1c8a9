package dev.piecewise.runtime;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.net.Network;
import dev.piecewise.runtime.net.Outbox;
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
final class Lane {
  private static final int TURN_ARRIVALS = 256;
  private static final int TURN_INPUTS = 16 * TURN_ARRIVALS;

  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  final EventLoop executor;

  private final Services services;
  private final Inbox inbox = new Inbox();
  private final Queue<Input> ready = new ArrayDeque<>();
  private final List<Reminder> soon = new ArrayList<>();

  private final Timers timers = new Timers();
  private final Suspicions suspicions;
  private final List<Envelope> sent = new ArrayList<>();
  private final Handover handover = new Handover();
  private final Outbox outbox;
  private final AtomicBoolean turnComing = new AtomicBoolean();
  private final Runnable turn = this::turn;
  private List<Input> afterSync = new ArrayList<>();
  private volatile Thread thread;
  private Future<?> alarm;
  private long alarmNanos;

  Lane(EventLoop executor, Services services) {
    this.executor = executor;
    this.services = services;
    suspicions = new Suspicions(services.node(), services.network());
    outbox = services.network().newOutbox();
  }

  void post(Input input) {
    post(List.of(input), 0);
  }

  void post(List<Input> inputs, long knownBytes) {
    if (services.health().hasEnded()) {
      return;
    }
    if (!inbox.add(inputs, knownBytes)) {
      services.health().fail(new IllegalStateException("a thread's inbox has overflowed"));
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
  void start(Cell child) {
    pass(child.lane, new Input.Start(child));
  }

  void setTimer(Reminder reminder, long delayNanos) {
    reminder.deadlineNanos = System.nanoTime() + delayNanos;
    timers.add(reminder);
  }

  void onSuspicion(int node, Reminder reminder) {
    suspicions.add(node, reminder);
  }

  void soon(Reminder reminder) {
    soon.add(reminder);
  }

  /** One sync of the shared log, at the end of the turn, serves all who ask during it. */
  void syncSharedLog(Input.Synced synced) {
    afterSync.add(synced);
  }

  void disarm(Reminder reminder) {
    if (reminder.heapIndex != Reminder.NOWHERE) {
      timers.remove(reminder);
    } else if (reminder.watchedNode != Reminder.NOWHERE) {
      suspicions.remove(reminder);
    }
  }

  void suspect(int node) {
    ready.addAll(suspicions.take(node));
  }

  private void askForTurn() {
    if (!turnComing.get() && turnComing.compareAndSet(false, true)) {
      try {
        executor.execute(turn);
      } catch (RejectedExecutionException e) {
        services.health().fail(e);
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
      handover.flush();
      outbox.flush();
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
      services.health().fail(e);
    } finally {
      outbox.discard();
    }
  }

  /** The network has no rounds while no peer speaks, so the wait has a limit of its own. */
  private void awaitNextRound() {
    thread = Thread.currentThread();
    LockSupport.parkNanos(2 * services.network().roundNanos());
  }

  private void startSync() {
    if (!afterSync.isEmpty()) {
      List<Input> waiting = afterSync;
      afterSync = new ArrayList<>();
      long startNanos = System.nanoTime();
      services
          .folder()
          .sync(
              Storage.SHARED_LOG,
              () -> {
                post(waiting, 0);
                wake();
                markIfSlow("runtime: slow syncs", startNanos);
              });
    }
  }

  private void markIfSlow(String mark, long startNanos) {
    if (System.nanoTime() - startNanos >= SLOW_NANOS) {
      services.health().mark(mark);
    }
  }

  /** Returns false if the node has ended. */
  private boolean runHandlers() {
    for (int handled = 0; handled < TURN_INPUTS; handled++) {
      if (services.health().hasEnded()) {
        return false;
      }
      if (ready.isEmpty()) {
        readySoon();
      }
      Input input = ready.poll();
      if (input == null) {
        break;
      }
      handle(input);
      routeSent();
    }
    readySoon();
    if (ready.size() > Inbox.MAX_INPUTS) {
      throw new IllegalStateException("machines are sending to each other without limit");
    }
    return true;
  }

  private void handle(Input input) {
    switch (input) {
      case Input.Message(Cell to, Object message) -> to.receive(message);
      case Input.Letter(Cell to, byte[] bytes, int offset, int length) -> {
        Envelope envelope = services.network().open(bytes, offset, length);
        if (envelope != null) {
          to.receiveFromPeer(envelope.message());
        }
      }
      case Reminder reminder -> reminder.cell.remindIfArmed(reminder);
      case Input.Synced(Cell to, Object reminder) -> to.remind(reminder);
      case Input.Start(Cell cell) -> cell.startIfNew();
      case Input.Chore(Runnable work) -> work.run();
    }
  }

  private void routeSent() {
    for (int i = 0; i < sent.size(); i++) {
      Envelope envelope = sent.get(i);
      if (envelope.to().node() != services.node()) {
        outbox.add(envelope);
        continue;
      }
      Cell cell = services.directory().find(envelope.to());
      if (cell == null) {
        services.health().mark(Directory.UNDELIVERABLE);
      } else {
        pass(cell.lane, new Input.Message(cell, envelope.message()));
        if (cell.lane != this) {
          countUntilHandled(cell, envelope.message());
        }
      }
    }
    sent.clear();
  }

  private void countUntilHandled(Cell to, Object message) {
    Binding.Mail mail = to.binding.mail();
    long bytes = mail.bytes().applyAsLong(message);
    if (bytes >= MemoryPool.SMALL_BYTES) {
      mail.pool().add(bytes);
      pass(to.lane, new Input.Chore(() -> mail.pool().add(-bytes)));
    }
  }

  private void pass(Lane lane, Input input) {
    if (lane == this) {
      ready.add(input);
    } else {
      handover.add(lane, input, 0);
    }
  }

  private void readySoon() {
    if (!soon.isEmpty()) {
      ready.addAll(soon);
      soon.clear();
    }
  }

  private void readyDueTimers(long now) {
    for (Reminder timer = timers.earliest();
        timer != null && timer.deadlineNanos - now <= 0;
        timer = timers.earliest()) {
      timers.remove(timer);
      ready.add(timer);
    }
  }

  /** An alarm that is too early costs an empty turn, which is cheaper than moving it each time. */
  private void setAlarm() {
    Reminder earliest = timers.earliest();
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
