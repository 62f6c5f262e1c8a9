package dev.piecewise.runtime.disk;

import java.time.Duration;
import java.util.function.Consumer;

/** A store's background thread. Whatever it throws is fatal to the node. */
final class BackgroundThread {
  interface Job {
    void run() throws Exception;
  }

  private final Thread thread;
  private volatile boolean failed;

  BackgroundThread(String name, Job job, Consumer<Throwable> onFailure) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  try {
                    job.run();
                  } catch (InterruptedException _) {
                    failed = true;
                  } catch (Throwable e) {
                    failed = true;
                    onFailure.accept(e);
                  }
                });
    thread.start();
  }

  boolean hasFailed() {
    return failed;
  }

  /** Like {@link #join}, for a job that may be waiting for another, which may fail meanwhile. */
  void joinOrInterruptAfter(BackgroundThread other) {
    try {
      while (!thread.join(Duration.ofMillis(10))) {
        if (other.hasFailed()) {
          thread.interrupt();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void join() {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
