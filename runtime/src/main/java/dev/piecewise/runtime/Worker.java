package dev.piecewise.runtime;

import dev.piecewise.runtime.net.FrameBatcher;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that runs one {@link RunQueue} once, each time that its loop lends it. The state says
 * which of the two may touch the queue and the outbox, and a change of state publishes both.
 */
final class Worker {
  private enum State {
    /** The loop's. */
    IDLE,
    /** Whichever thread changes the state first has it. */
    LENT,
    /** The worker's. */
    RUNNING,
    /** The loop's, which has yet to collect the outcome. */
    DONE
  }

  final RunQueue queue;
  private final FrameBatcher outbox;
  private final NodeServices nodeServices;
  private final Thread thread;
  private final AtomicReference<State> state = new AtomicReference<>(State.IDLE);
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile boolean closing;
  private Runnable onDone;
  private long lentAtNanos;
  private RunQueue.Outcome outcome;

  Worker(RunQueue queue, FrameBatcher outbox, NodeServices nodeServices, ThreadFactory threads) {
    this.queue = queue;
    this.outbox = outbox;
    this.nodeServices = nodeServices;
    thread = threads.newThread(this::work);
  }

  /** {@code onDone} runs on this worker's thread, after each run. */
  void start(Runnable onDone) {
    this.onDone = onDone;
    thread.start();
  }

  boolean isIdle() {
    return state.get() == State.IDLE;
  }

  boolean isDone() {
    return state.get() == State.DONE;
  }

  /** It must be idle. */
  void lend(long nowNanos) {
    lentAtNanos = nowNanos;
    state.set(State.LENT);
    LockSupport.unpark(thread);
  }

  long lentAtNanos() {
    return lentAtNanos;
  }

  /** Succeeds if the thread has not begun, as when no processor is free for it. */
  boolean tryToTakeBack() {
    return state.compareAndSet(State.LENT, State.IDLE);
  }

  /** It must be done. What the handlers sent to other nodes moves to the loop's outbox. */
  RunQueue.Outcome collect(FrameBatcher loopOutbox) {
    state.set(State.IDLE);
    loopOutbox.takeOver(outbox);
    return outcome;
  }

  private void work() {
    try {
      while (!closing) {
        if (state.compareAndSet(State.LENT, State.RUNNING)) {
          runOnce();
        } else {
          LockSupport.park();
        }
      }
    } catch (RuntimeException | Error e) {
      nodeServices.health().fail(e);
    } finally {
      ended.complete(null);
    }
  }

  private void runOnce() {
    outcome = queue.run(outbox);
    // The loop would ask only at the end of its round.
    if (!outcome.afterSync().isEmpty() && !nodeServices.health().hasEnded()) {
      LogSync.start(List.of(outcome), nodeServices);
    }
    state.set(State.DONE);
    onDone.run();
  }

  /** Returns once no handler runs. The loop must have ended. */
  void close() {
    closing = true;
    LockSupport.unpark(thread);
    ended.join();
  }
}
