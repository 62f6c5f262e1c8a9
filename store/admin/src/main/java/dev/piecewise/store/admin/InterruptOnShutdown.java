package dev.piecewise.store.admin;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * While it is open, Ctrl-C and SIGTERM interrupt the thread that opened it, and let it clean up.
 */
final class InterruptOnShutdown implements AutoCloseable {
  private static final int GRACE_SECONDS = 10;

  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread hook;

  InterruptOnShutdown() {
    Thread worker = Thread.currentThread();
    hook =
        new Thread(
            () -> {
              worker.interrupt();
              closed.completeOnTimeout(null, GRACE_SECONDS, TimeUnit.SECONDS).join();
            });
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void close() {
    closed.complete(null);
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The hook is running.
    }
  }
}
