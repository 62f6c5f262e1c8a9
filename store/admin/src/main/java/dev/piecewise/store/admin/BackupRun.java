package dev.piecewise.store.admin;

import dev.piecewise.store.backup.BackupProtocol;
import dev.piecewise.store.backup.BackupProtocol.Call;
import dev.piecewise.store.backup.BackupSink;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.ScanCursors;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Drives one {@link BackupProtocol} to its end, with a virtual thread for each call. */
final class BackupRun {
  /** How long a shard goes on logging changes for a backup that has died. */
  private static final Duration LEASE = Duration.ofMinutes(1);

  /** Between two reads of a change log that was at its end: while pages are copied, and after. */
  private static final Duration COPYING_POLL = Duration.ofSeconds(1);

  private static final Duration FINAL_POLL = Duration.ofMillis(200);
  private static final Duration UNSUBSCRIBE_LIMIT = Duration.ofSeconds(3);

  /** A shard commits nothing while it reads a page, so pages are small. */
  private static final int MOST_PAGE_ROWS = 512;

  private static final int LEAST_PAGES_A_SECOND = 20;

  private record Exchange(Call call, Backup.Reply reply) {}

  private final long subscriber = new SecureRandom().nextLong();
  private final BackupRouter router;
  private final BackupProtocol protocol;
  private final Duration timeout;
  private final Consumer<String> progress;
  private long rowsCopied;
  private long cursorsCopied;

  BackupRun(
      BackupRouter router,
      List<Integer> firstSlots,
      int feedTicks,
      int rowsPerSecond,
      Duration timeout,
      Consumer<String> progress) {
    this.router = router;
    this.timeout = timeout;
    this.progress = progress;
    protocol =
        new BackupProtocol(
            firstSlots,
            (int) LEASE.dividedBy(Backup.LEASE_TICK),
            feedTicks,
            Math.clamp(rowsPerSecond / LEAST_PAGES_A_SECOND, 1, MOST_PAGE_ROWS),
            Backup.MOST_BYTES);
  }

  /** Returns the finished protocol. However it ends, the shards are asked to stop logging. */
  BackupProtocol copyTo(BackupSink sink) throws InterruptedException {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var exchanges = new ExecutorCompletionService<Exchange>(threads);
      long lastSent = 0;
      while (protocol.phase() != BackupProtocol.Phase.DONE) {
        for (Call call : protocol.callsAfter(lastSent)) {
          lastSent = call.number();
          Duration poll =
              protocol.phase() == BackupProtocol.Phase.COPYING ? COPYING_POLL : FINAL_POLL;
          var _ = exchanges.submit(() -> exchange(call, poll));
        }
        accept(exchanges.take().get(), sink);
      }
      return protocol;
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof Exit exit ? exit : new IllegalStateException(failure);
    } finally {
      threads.shutdownNow();
      unsubscribe();
    }
  }

  private Exchange exchange(Call call, Duration poll) throws InterruptedException {
    if (call.idle()) {
      Thread.sleep(poll);
    }
    return router
        .ask(subscriber, call.number(), call.slot(), call.query(), timeout)
        .map(reply -> new Exchange(call, reply))
        .orElseThrow(
            () ->
                new Exit(
                    Exit.FAILED,
                    ("no backup was made: for %d s, shard %d was out of reach or had a transaction"
                            + " in doubt. See status.")
                        .formatted(timeout.toSeconds(), router.topology().shardOf(call.slot()))));
  }

  private void accept(Exchange exchange, BackupSink sink) {
    if (exchange.call().query() instanceof Backup.ReadPage read
        && exchange.reply().answer() instanceof Backup.Page page) {
      rowsCopied += page.rows().size();
      cursorsCopied += page.next() - read.cursor();
      reportProgress();
    }
    protocol.accept(exchange.reply(), sink);
  }

  private void reportProgress() {
    progress.accept(
        "Copied %,d keys and ids: about %d%%."
            .formatted(
                rowsCopied,
                100 * cursorsCopied / (Backup.Section.values().length * ScanCursors.END)));
  }

  /** A shard that misses this stops when the lease ends. */
  private void unsubscribe() throws InterruptedException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.invokeAll(
          protocol.firstSlots().stream().map(this::unsubscription).toList(),
          UNSUBSCRIBE_LIMIT.toMillis(),
          TimeUnit.MILLISECONDS);
    }
  }

  /** The protocol's own calls are numbered above 0. */
  private Callable<Object> unsubscription(int slot) {
    return () -> router.ask(subscriber, -slot, slot, new Backup.Unsubscribe(), UNSUBSCRIBE_LIMIT);
  }
}
