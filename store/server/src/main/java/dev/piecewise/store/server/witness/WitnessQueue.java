package dev.piecewise.store.server.witness;

import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Runs the operations on one location in turn. A system call may hang for ever, though the share
 * has been mounted anew. So an operation that takes too long fails, and is left to its thread. Each
 * such thread lengthens the timeout, so a day's outage leaves about 130 at 10 s.
 */
final class WitnessQueue {
  private static final int MOST_WAITING = 16;
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().daemon().name("witness").factory();
  private static final ScopedValue<Future<?>> RESULT = ScopedValue.newInstance();

  private final Executor turns =
      new ThreadPoolExecutor(
          0, 1, 1, TimeUnit.MINUTES, new ArrayBlockingQueue<>(MOST_WAITING), THREADS);
  private final Executor workers = Executors.newCachedThreadPool(THREADS);
  private final AtomicInteger unfinished = new AtomicInteger();
  private final Duration timeout;

  WitnessQueue(Duration timeout) {
    this.timeout = timeout;
  }

  /** Whether this thread's operation has timed out, so that later ones may have begun. */
  static boolean hasTimedOut() {
    return RESULT.isBound() && RESULT.get().isDone();
  }

  <T> CompletableFuture<T> submit(Supplier<T> operation) {
    try {
      return CompletableFuture.supplyAsync(() -> await(operation), turns);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
  }

  private <T> T await(Supplier<T> operation) {
    long timeoutMillis = timeout.toMillis() * unfinished.incrementAndGet();
    var result = new CompletableFuture<T>();
    return result
        .completeAsync(() -> run(operation, result), task -> workers.execute(() -> count(task)))
        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .join();
  }

  private static <T> T run(Supplier<T> operation, Future<T> result) {
    return ScopedValue.where(RESULT, result).call(operation::get);
  }

  private void count(Runnable task) {
    try {
      task.run();
    } finally {
      unfinished.decrementAndGet();
    }
  }
}
