package dev.piecewise.checker.step;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** A thread that runs users' handlers, and shows its {@link Crew} which one. */
public final class Worker extends Thread {
  static final String ABANDONED = "was still at work long after its time, and was abandoned";

  private static final long STACK_BYTES = 8 << 20;

  final AtomicReference<Handler> running = new AtomicReference<>();

  /** The steps that led to the running handler. Its own step is passed in, if it is a real one. */
  volatile Function<Step, List<Step>> whereabouts = _ -> List.of();

  /** Null unless cores are shared, and this thread has had one. */
  volatile Turns.Turn turn;

  private volatile boolean abandoned;

  Worker(Runnable task) {
    super(null, task, "piecewise-search", STACK_BYTES);
    // A handler that never returns cannot be stopped, and must not keep the JVM alive.
    setDaemon(true);
  }

  void abandon() {
    abandoned = true;
    endTurn(); // A handler that hangs would keep its turn for ever.
  }

  void endTurn() {
    Turns.Turn ending = turn;
    turn = null;
    if (ending != null) {
      ending.end();
    }
  }

  /** For a thread that is about to wait, or has no more to do. */
  static void rest() {
    if (currentThread() instanceof Worker worker) {
      worker.endTurn();
    }
  }

  /** Shows the watchdog a call that begins, or null when it has ended. */
  public static void enter(Handler handler) {
    if (currentThread() instanceof Worker worker) {
      if (handler != null && worker.abandoned) {
        throw new GaveUp(ABANDONED);
      }
      worker.running.lazySet(handler);
    }
  }

  static boolean isInCall() {
    return currentThread() instanceof Worker worker && worker.running.get() != null;
  }

  /** Says how to get a trace if this thread hangs. */
  public static void whereabouts(Function<Step, List<Step>> steps) {
    if (currentThread() instanceof Worker worker) {
      worker.whereabouts = steps;
    }
  }
}
