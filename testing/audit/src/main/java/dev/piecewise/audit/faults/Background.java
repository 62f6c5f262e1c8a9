package dev.piecewise.audit.faults;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Something that the operator does on another thread, while a fault goes on. */
final class Background<T> {
  private final FutureTask<T> task;

  Background(Callable<T> work) {
    task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().name("background").start(task);
  }

  static Background<Void> run(Runnable work) {
    return new Background<>(
        () -> {
          work.run();
          return null;
        });
  }

  boolean isDone() {
    return task.isDone();
  }

  /** Waits for the work, and throws what it threw. */
  T await() throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        default -> throw new IllegalStateException(failure.getCause());
      }
    }
  }
}
