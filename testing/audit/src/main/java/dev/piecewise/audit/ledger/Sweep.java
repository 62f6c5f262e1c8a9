package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Visits very many numbered keys, in parallel, in batches that each lie on one shard. */
final class Sweep {
  /** Does something with one batch. Runs on many threads at once. */
  interface Visitor {
    void visit(List<Integer> numbers, RetryingClient retryingClient) throws IOException;
  }

  private static final int BATCH = 200;
  private static final int WORKERS_PER_NODE = 4;
  private static final int MOST_WORKERS = 48;

  /** So many numbers are sorted by shard at a time, which bounds the memory. */
  private static final int WINDOW = 1 << 22;

  static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Cluster cluster;

  Sweep(Cluster cluster) {
    this.cluster = cluster;
  }

  static BitSet upTo(long count) {
    var numbers = new BitSet();
    numbers.set(0, Math.toIntExact(count));
    return numbers;
  }

  /** Reads each key, and passes on its value or {@link Reply.Nil}. */
  void read(BitSet numbers, IntFunction<String> key, BiConsumer<Integer, Reply> reader)
      throws IOException, InterruptedException {
    visit(
        numbers,
        key,
        (batch, retryingClient) -> {
          var command = new ArrayList<>(List.of("MGET"));
          batch.forEach(number -> command.add(key.apply(number)));
          Reply reply = retryingClient.call(command);
          if (!(reply instanceof Reply.Sequence(var values)) || values.size() != batch.size()) {
            throw new IOException("MGET of " + batch.size() + " keys was answered " + reply);
          }
          for (int index = 0; index < values.size(); index++) {
            reader.accept(batch.get(index), values.get(index));
          }
        });
  }

  void visit(BitSet numbers, IntFunction<String> key, Visitor visitor)
      throws IOException, InterruptedException {
    int count = Math.min(MOST_WORKERS, WORKERS_PER_NODE * cluster.nodes().size());
    try (var threads = Executors.newCachedThreadPool()) {
      for (long from = 0; from < numbers.length(); from += WINDOW) {
        int to = (int) Math.min(numbers.length(), from + WINDOW);
        Queue<IntList> tasks = divide(byShard(numbers, (int) from, to, key), count);
        var workers = new ArrayList<Future<?>>();
        for (int index = 0; index < count; index++) {
          var retryingClient = new RetryingClient(cluster, index, PATIENCE);
          workers.add(threads.submit(() -> work(tasks, visitor, retryingClient)));
        }
        for (Future<?> worker : workers) {
          resultOf(worker);
        }
      }
    }
  }

  private Collection<IntList> byShard(BitSet numbers, int from, int to, IntFunction<String> key) {
    return IntStream.range(from, to)
        .parallel()
        .filter(numbers::get)
        .boxed()
        .collect(
            Collectors.groupingBy(
                number -> cluster.shardOf(key.apply(number)),
                Collectors.toCollection(() -> (IntList) new IntArrayList())))
        .values();
  }

  /**
   * A task lies on one shard, and is at most one worker's share. So each shard has workers in
   * proportion to its keys, and a slow one does not gather them all.
   */
  private static Queue<IntList> divide(Collection<IntList> shards, int workers) {
    int most = Math.ceilDiv(shards.stream().mapToInt(List::size).sum(), workers);
    var tasks = new ArrayList<IntList>();
    shards.forEach(shard -> tasks.addAll(partition(shard, most)));
    // In the same order, all the generators would crowd one shard after another.
    Collections.shuffle(tasks);
    return new ConcurrentLinkedQueue<>(tasks);
  }

  private static List<IntList> partition(IntList numbers, int size) {
    return IntStream.iterate(0, at -> at < numbers.size(), at -> at + size)
        .mapToObj(at -> numbers.subList(at, Math.min(numbers.size(), at + size)))
        .toList();
  }

  private static Void work(Queue<IntList> tasks, Visitor visitor, RetryingClient retryingClient)
      throws IOException {
    try (retryingClient) {
      for (IntList task; (task = tasks.poll()) != null; ) {
        for (IntList batch : partition(task, BATCH)) {
          visitor.visit(batch, retryingClient);
        }
      }
      return null;
    } finally {
      // After a failure, the others end with the tasks that they have.
      tasks.clear();
    }
  }

  static <T> T resultOf(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException(failure.getCause());
    }
  }
}
