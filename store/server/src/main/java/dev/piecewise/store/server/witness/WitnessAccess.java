package dev.piecewise.store.server.witness;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;

/**
 * A node's way to its witnesses. Each location has a {@link WitnessQueue} of its own, so one that
 * hangs, as a file share does without its server, stalls neither the node nor the witness that
 * replaces it.
 */
public final class WitnessAccess {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Blocking work on a witness. */
  public interface Operation<T> {
    T on(WitnessFolder folder) throws IOException;
  }

  private final Path data;
  private final String founding;
  private final Duration timeout;
  private final Map<String, WitnessQueue> queues = new ConcurrentHashMap<>();

  /** Takes the node's data folder, and the id of its cluster's founding. */
  public WitnessAccess(Path data, String founding) {
    this(data, founding, TIMEOUT);
  }

  public WitnessAccess(Path data, String founding, Duration timeout) {
    this.data = data;
    this.founding = founding;
    this.timeout = timeout;
  }

  /** Never blocks. An operation that has failed by a timeout may still take effect. */
  public <T> CompletableFuture<T> submit(String location, Operation<T> operation) {
    return queues
        .computeIfAbsent(location, _ -> new WitnessQueue(timeout))
        .submit(() -> run(location, operation));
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
}
