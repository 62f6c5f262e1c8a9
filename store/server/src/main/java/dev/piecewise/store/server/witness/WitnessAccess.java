package dev.piecewise.store.server.witness;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A node's way to its witnesses. Each location has a thread of its own, so one that hangs, as a
 * file share does without its server, stalls neither the node nor the witness that replaces it.
 */
public final class WitnessAccess {
  private static final int MOST_WAITING = 16;

  /** Blocking work on a witness. */
  public interface Operation<T> {
    T on(WitnessFolder folder) throws IOException;
  }

  private final Path data;
  private final String founding;
  private final Map<String, Executor> threads = new ConcurrentHashMap<>();

  /** Takes the node's data folder, and the id of its cluster's founding. */
  public WitnessAccess(Path data, String founding) {
    this.data = data;
    this.founding = founding;
  }

  /** Never blocks. The result never comes if the witness hangs. */
  public <T> CompletableFuture<T> submit(String location, Operation<T> operation) {
    try {
      return CompletableFuture.supplyAsync(
          () -> run(location, operation), threads.computeIfAbsent(location, _ -> newThread()));
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
  }

  /** The folder that a location means on this node, for the operator. */
  public String describe(String location) {
    try {
      return WitnessLocation.resolve(data, location).toString();
    } catch (IOException _) {
      return location;
    }
  }

  /** Says why an operation failed, in a clause. */
  public static String explain(Throwable failure) {
    return switch (failure) {
      case CompletionException _ -> explain(failure.getCause());
      case TimeoutException _ -> "its file system does not answer";
      case Exception exception -> DurableFiles.explain(exception);
      default -> failure.toString();
    };
  }

  private <T> T run(String location, Operation<T> operation) {
    try {
      return operation.on(new WitnessFolder(WitnessLocation.resolve(data, location), founding));
    } catch (IOException failure) {
      throw new CompletionException(failure);
    }
  }

  private static Executor newThread() {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new ArrayBlockingQueue<>(MOST_WAITING),
        Thread.ofPlatform().daemon().name("witness").factory());
  }
}
