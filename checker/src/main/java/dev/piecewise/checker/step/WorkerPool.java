package dev.piecewise.checker.step;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.agent.Agent;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The threads of one search, with a watchdog for handlers that never return. */
public final class WorkerPool implements AutoCloseable {
  /**
   * Time is counted in the watchdog's own ticks, so that a pause of the whole JVM is not a hang.
   */
  private static final long TICK_MILLIS = 50;

  private static final long TICKS_FOR_EACH_REPORT = 1000 / TICK_MILLIS;

  /** A search that stores states notices a full heap sooner, and so makes room for the others. */
  private static final int MOST_REPORTS_WITH_A_FULL_HEAP = 5;

  public final StaticState staticState;

  private final List<SearchWorker> workers = new CopyOnWriteArrayList<>();
  private final Options options;
  private final ExecutorService pool;
  private volatile boolean stopped;
  private int fullReports;

  public WorkerPool(Options options) {
    this(options, new StaticState());
  }

  /** One whose uses of static fields count for another search. */
  public WorkerPool(Options options, StaticState staticState) {
    this.staticState = staticState;
    Agent.install();
    this.options = options;
    pool =
        Executors.newCachedThreadPool(
            task -> {
              var searchWorker = new SearchWorker(task, staticState);
              workers.add(searchWorker);
              return searchWorker;
            });
  }

  /** Whether the others should give up, since one has thrown. */
  public boolean isStopped() {
    return stopped;
  }

  /** Throws if the supervisor has given the work up. */
  public void requireOpen() {
    if (pool.isShutdown()) {
      throw new SearchInconclusive(SearchWorker.ABANDONED);
    }
  }

  /**
   * Runs a task on a worker while this thread watches.
   *
   * @throws Counterexample if a handler hangs
   */
  public <T> T supervise(Supplier<T> task) {
    return watch(task, () -> {}, () -> false);
  }

  /**
   * The same, and this thread also reports on the task about once a second.
   *
   * @param timeUp from when this holds, the task has as long to end as one handler may take
   * @throws SearchInconclusive if it does not, or if the heap stays full. Closing the pool then
   *     stops it at its next handler
   */
  public <T> T supervise(Supplier<T> task, Runnable report, BooleanSupplier timeUp) {
    return watch(
        task,
        () -> {
          fullReports = Heap.wasFull() ? fullReports + 1 : 0;
          if (fullReports > MOST_REPORTS_WITH_A_FULL_HEAP) {
            Heap.requireRoom();
          }
          report.run();
        },
        timeUp);
  }

  private <T> T watch(Supplier<T> task, Runnable report, BooleanSupplier timeUp) {
    Future<T> future =
        pool.submit(
            () -> {
              try {
                return task.get();
              } finally {
                SearchWorker.rest();
              }
            });
    var ticks = new IdentityHashMap<WatchedCall, Integer>();
    long lateTicks = 0;
    for (long waits = 1; !future.isDone(); waits++) {
      try {
        await(future);
        if (!future.isDone()) {
          tick(ticks);
          if (timeUp.getAsBoolean() && lateTicks++ * TICK_MILLIS > options.patience().toMillis()) {
            throw new SearchInconclusive(SearchWorker.ABANDONED);
          }
          if (waits % TICKS_FOR_EACH_REPORT == 0) {
            report.run();
          }
        }
      } catch (OutOfMemoryError _) {
        // The task has filled the heap. It is about to learn so itself, and knows in which step.
      }
    }
    try {
      return future.get();
    } catch (ExecutionException | InterruptedException e) {
      throw unchecked(e);
    }
  }

  /** Waits for one tick at most. */
  private static void await(Future<?> future) {
    try {
      future.get(TICK_MILLIS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException _) {
      // The caller looks at the future.
    } catch (InterruptedException e) {
      throw unchecked(e);
    }
  }

  private void tick(IdentityHashMap<WatchedCall, Integer> ticks) {
    var before = new IdentityHashMap<>(ticks);
    ticks.clear();
    for (SearchWorker searchWorker : workers) {
      WatchedCall running = searchWorker.running.get();
      if (running == null) {
        continue;
      }
      int count = before.getOrDefault(running, 0) + 1;
      ticks.put(running, count);
      if (count * TICK_MILLIS > options.patience().toMillis()) {
        stopped = true;
        String where =
            Stream.of(searchWorker.getStackTrace())
                .limit(4)
                .map(frame -> "\n  at " + frame)
                .collect(Collectors.joining());
        throw new Counterexample(
            running.hang("It is still running." + where),
            searchWorker.whereabouts.apply(running.step()));
      }
    }
  }

  /** Runs copies of a task side by side, each with its number, and throws what the first threw. */
  public void together(int copies, IntConsumer task) {
    var team = new Team(copies);
    IntConsumer guarded =
        index -> {
          try {
            if (team.begin()) {
              task.accept(index);
            }
          } catch (Throwable e) {
            team.fail(e);
            stopped = true;
          } finally {
            try {
              if (copies > 1) {
                SearchWorker.rest();
              }
            } finally {
              team.end();
            }
          }
        };
    IntStream.range(1, copies).forEach(index -> pool.execute(() -> guarded.accept(index)));
    guarded.accept(0);
    try {
      team.await();
    } catch (InterruptedException e) {
      throw unchecked(e);
    }
  }

  /** Unlike a future, it needs no memory to learn of an end, so a full heap cannot hide one. */
  private static final class Team {
    private int unfinished;
    private int running;
    private Throwable failure;

    Team(int copies) {
      unfinished = copies;
    }

    /** Whether there is still a reason to. */
    synchronized boolean begin() {
      running++;
      return failure == null;
    }

    synchronized void fail(Throwable thrown) {
      failure = failure == null ? thrown : failure;
    }

    synchronized void end() {
      running--;
      unfinished--;
      notifyAll();
    }

    /** After a failure it does not wait for a copy whose thread may have died before it began. */
    synchronized void await() throws InterruptedException {
      while (failure == null ? unfinished > 0 : running > 0) {
        wait();
      }
      if (failure != null) {
        throw unchecked(failure);
      }
    }
  }

  private static RuntimeException unchecked(Throwable thrown) {
    return switch (thrown) {
      case ExecutionException wrapper -> unchecked(wrapper.getCause());
      case RuntimeException plain -> plain;
      case Error error -> throw error;
      default -> {
        Thread.currentThread().interrupt();
        yield new IllegalStateException("the search was interrupted", thrown);
      }
    };
  }

  @Override
  public void close() {
    stopped = true;
    workers.forEach(SearchWorker::abandon);
    pool.shutdownNow();
  }
}
