package dev.piecewise.store.admin;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Says every few seconds how far a verb has come. A verb that ends quickly says nothing. */
public final class Progress implements AutoCloseable {
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private final long beganNanos = System.nanoTime();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("progress").factory());
  private final PrintWriter err;

  /** {@code news} is called on another thread, and is empty while there is nothing to say. */
  public Progress(PrintWriter err, Supplier<Optional<String>> news) {
    this.err = err;
    var _ =
        timer.scheduleWithFixedDelay(
            () -> news.get().ifPresent(this::print),
            FIRST_PAUSE.toMillis(),
            PAUSE.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private synchronized void print(String line) {
    if (!timer.isShutdown()) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - beganNanos);
      err.printf("%d:%02d %s%n", elapsed.toMinutes(), elapsed.toSecondsPart(), line);
      err.flush();
    }
  }

  /** No line follows, so the verb's own last words stay last. */
  @Override
  public synchronized void close() {
    timer.shutdown();
  }
}
