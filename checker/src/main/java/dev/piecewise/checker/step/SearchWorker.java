package dev.piecewise.checker.step;

import dev.piecewise.checker.agent.WatchedThread;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.checker.value.Values;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** A thread that runs users' handlers, and shows its {@link WorkerPool} which one. */
public final class SearchWorker extends WatchedThread {
  static final String ABANDONED = "was still at work long after its time, and was abandoned";

  final AtomicReference<WatchedCall> running = new AtomicReference<>();

  /** The steps that led to the running handler. Its own step is passed in, if it is a real one. */
  volatile Function<Step, List<Step>> whereabouts = _ -> List.of();

  /** Null unless cores are shared, and this thread has had one. */
  volatile CpuScheduler.Turn turn;

  private volatile boolean abandoned;

  private final StaticState staticState;

  SearchWorker(Runnable task, StaticState staticState) {
    super(task, "piecewise-search");
    this.staticState = staticState;
  }

  @Override
  protected StaticState staticUses() {
    return staticState;
  }

  @Override
  protected Object pictureOf(Object object) {
    try {
      return ObjectSnapshot.of(object);
    } catch (CannotCopy _) {
      return null;
    }
  }

  @Override
  protected boolean lacksIdentity(Object object) {
    return Values.lacksIdentity(object);
  }

  void abandon() {
    abandoned = true;
    endTurn(); // A handler that hangs would keep its turn for ever.
  }

  void endTurn() {
    CpuScheduler.Turn ending = turn;
    turn = null;
    if (ending != null) {
      ending.end();
    }
  }

  /** For a thread that is about to wait, or has no more to do. */
  static void rest() {
    if (currentThread() instanceof SearchWorker searchWorker) {
      searchWorker.endTurn();
    }
  }

  /** Shows the watchdog a call that begins, or null when it has ended. */
  public static void enter(WatchedCall watchedCall) {
    if (currentThread() instanceof SearchWorker searchWorker) {
      if (watchedCall != null && searchWorker.abandoned) {
        throw new SearchInconclusive(ABANDONED);
      }
      searchWorker.running.lazySet(watchedCall);
    }
  }

  static boolean isInCall() {
    return currentThread() instanceof SearchWorker searchWorker
        && searchWorker.running.get() != null;
  }

  /** Says how to get a trace if this thread hangs. */
  public static void whereabouts(Function<Step, List<Step>> steps) {
    if (currentThread() instanceof SearchWorker searchWorker) {
      searchWorker.whereabouts = steps;
    }
  }
}
