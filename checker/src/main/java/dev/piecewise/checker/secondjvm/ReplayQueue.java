package dev.piecewise.checker.secondjvm;

import dev.piecewise.checker.secondjvm.ReplayRequest.Reply;
import java.io.IOException;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gives the requests of all checks to one second JVM, which is kept until something goes wrong in
 * it. To start one for each would cost seconds, where a replay takes milliseconds.
 */
final class ReplayQueue {
  /**
   * A request that waits for its turn.
   *
   * @param spoils whether the JVM is of no use afterwards, as when a handler never returns
   * @param reply is empty if its time ran out
   */
  record Job(
      ReplayRequest request,
      Set<URLClassLoader> loaders,
      boolean spoils,
      CompletableFuture<Optional<Reply>> reply) {}

  private record Key(Class<?> main, int number) {}

  /** A hang takes seconds to replay, and its JVM is lost, so it does not hold up the shared one. */
  private static final int QUEUES_FOR_SPOILERS = 3;

  private static final Optional<Reply> NO_MEMORY =
      Optional.of(new Reply(null, "nothing could be replayed, since this JVM's heap was full"));

  private static final Map<Key, ReplayQueue> QUEUES = new ConcurrentHashMap<>();
  private static final AtomicInteger SPOILERS = new AtomicInteger();

  private final Class<?> main;
  private final BlockingDeque<Job> waiting = new LinkedBlockingDeque<>();
  private volatile ReplayProcess process;
  private volatile Job running;

  /** The queue for a job, whose JVM runs the given class. */
  static ReplayQueue of(Class<?> main, Job job) {
    int number = job.spoils ? 1 + SPOILERS.getAndIncrement() % QUEUES_FOR_SPOILERS : 0;
    return QUEUES.computeIfAbsent(new Key(main, number), _ -> new ReplayQueue(main));
  }

  private ReplayQueue(Class<?> main) {
    this.main = main;
    Thread.ofPlatform().name("piecewise-second-jvm").daemon().start(this::work);
  }

  /** Takes how long it may take, or null. */
  void submit(Job job, boolean urgent, Duration time) {
    if (time != null) {
      CompletableFuture.delayedExecutor(time.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> abandon(job));
    }
    if (urgent) {
      waiting.addFirst(job);
    } else {
      waiting.addLast(job);
    }
  }

  void withdraw(Job job) {
    waiting.remove(job);
  }

  /** Withdraws a job that has run out of time, and stops it if it is under way. */
  private synchronized void abandon(Job job) {
    if (job.reply.complete(Optional.empty()) && job.equals(running) && process != null) {

      process.end();
    }
  }

  private void work() {
    while (true) {
      try {
        Job job = waiting.take();
        try {
          if (!job.reply.isDone()) {
            job.reply.complete(Optional.of(run(job)));
          }
        } catch (OutOfMemoryError _) {
          // Some search has filled the heap. Without this thread, every later check would wait.
          job.reply.complete(NO_MEMORY);
          discard();
        }
      } catch (InterruptedException _) {
        // A test runner may interrupt all threads, and later checks still need this one.
      }
    }
  }

  private Reply run(Job job) {
    Reply reply;
    try {
      if (process == null || !process.serves(job.loaders)) {
        discard();
        process = new ReplayProcess(main, job.loaders);
      }
      running = job;
      reply = process.ask(job.request);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      reply = new Reply(null, "nothing could be replayed: " + e);
    }
    synchronized (this) {
      running = null;
    }
    // Whatever made a run differ may be kept in a static field, and then would not show again.
    if (job.spoils || job.reply.isDone() || reply.difference() != null) {
      discard();
    }
    return reply;
  }

  private synchronized void discard() {
    if (process != null) {
      process.end();
      process = null;
    }
  }
}
