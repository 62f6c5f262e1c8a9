package dev.piecewise.runtime;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** One sync of the shared log, for all the machines that asked during some runs of queues. */
final class LogSync {
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private LogSync() {}

  static void start(List<RunQueue.Outcome> waiting, NodeServices nodeServices) {
    long startNanos = System.nanoTime();
    Runnable synced =
        () -> {
          waiting.forEach(it -> it.queue().post(Inbox.Kind.LOCAL, it.afterSync(), 0));
          if (System.nanoTime() - startNanos >= SLOW_NANOS) {
            nodeServices.health().mark("runtime: slow syncs");
          }
        };
    nodeServices.folder().sync(StorageKind.SHARED_LOG, synced);
  }
}
