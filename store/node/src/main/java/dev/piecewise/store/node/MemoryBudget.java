package dev.piecewise.store.node;

import dev.piecewise.runtime.MemoryPool;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.frontend.command.RequestLimits;

/**
 * How a node's heap is divided among the work that clients can cause, however many connections,
 * threads and shards it has. A request is often counted in several parts at once. The rest of the
 * heap is for the logs, the tables and the collector.
 */
final class MemoryBudget {
  /** What one part carries, what it examines or writes, and what it reads, with some overhead. */
  private static final long LARGEST_PART_BYTES =
      RequestLimits.TRANSACTION_BYTES
          + Math.max(VoteEvaluator.MAX_EXAMINED_BYTES, VoteEvaluator.MAX_WRITTEN_BYTES)
          + OpEvaluator.MAX_READ_BYTES
          + 256L * RequestLimits.TRANSACTION_OPS;

  /** That has to fit, however small the heap. */
  private static final long LEAST_BYTES = MemoryPool.sizeFor(LARGEST_PART_BYTES);

  /** For the requests and replies of all connections. */
  final long clientBytes;

  /** For the requests that coordinators have not finished, even if their clients have gone. */
  final MemoryPool requests;

  /** For what those requests have read so far. */
  final MemoryPool results;

  /** For what the leaders of shards have taken on, loaded, and not yet written. */
  final MemoryPool shards;

  /** For the values that those leaders have built from patches, until they are committed. */
  final MemoryPool expansion;

  /** For the committed commands that replicas have handed to their tables. */
  final MemoryPool replay;

  /**
   * For the log that is kept for followers. It is on disk, but the shared log's index takes a
   * fraction of the heap for each byte.
   */
  final MemoryPool keptLog;

  /** For the commands that a start would have to replay. */
  final MemoryPool unsaved = new MemoryPool(Long.getLong("fp.unsavedMiB", 512) << 20);

  /** For one chunk of a copy from each replica. */
  final MemoryPool chunks = new MemoryPool(4 << 20);

  MemoryBudget(long heapBytes) {
    replay = new MemoryPool(heapBytes / 32);
    keptLog = new MemoryPool(heapBytes);
    clientBytes = heapBytes / 4;
    requests = pool(heapBytes / 8);
    results = pool(heapBytes / 8);
    shards = pool(heapBytes / 4);
    expansion =
        new MemoryPool(
            Math.max(MemoryPool.sizeFor(VoteEvaluator.MAX_WRITTEN_BYTES), heapBytes / 32));
  }

  private static MemoryPool pool(long bytes) {
    return new MemoryPool(Math.max(LEAST_BYTES, bytes));
  }
}
