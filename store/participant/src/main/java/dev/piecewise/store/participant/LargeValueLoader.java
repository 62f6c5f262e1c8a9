package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The slow lane, for work that examines large values. A few bytes of request can load, write or
 * answer megabytes, so such work goes a little at a time, and only as fast as its results leave.
 * All other work passes it by.
 */
final class LargeValueLoader {
  /** A fetch takes on tasks until they examine this share of the shard's memory. */
  private static final int FETCHES_IN_MEMORY = 64;

  /** Or this part of its even share of the node's, so that all shards can vote at once. */
  private static final int FETCHES_IN_SHARE = 8;

  /** A request may queue here for so many times as long as it may for its keys. */
  private static final int PATIENCE_FACTOR = 4;

  private final long leadership;
  private final RowCache rowCache;
  private final WritePipeline writePipeline;
  private final LockManager lockManager;
  private final long memoryBytes;
  private final int patrolsAllowed;

  /** No longer than {@link ShardAdmission} lets it be. */
  private final Deque<RowTask> queue = new ArrayDeque<>();

  /** The tasks of the fetch that is under way, if one is. */
  private final List<RowTask> fetching = new ArrayList<>();

  /** For each body in that fetch, the row that outlines it. */
  private final Map<Bytes, Bytes> outlines = new HashMap<>();

  /** The size of those bodies. */
  private long awaitedBytes;

  LargeValueLoader(
      long leadership,
      RowCache rowCache,
      WritePipeline writePipeline,
      LockManager lockManager,
      ParticipantSettings participantSettings) {
    this.leadership = leadership;
    this.rowCache = rowCache;
    this.writePipeline = writePipeline;
    this.lockManager = lockManager;
    memoryBytes = participantSettings.limits().requestBytes();
    patrolsAllowed = PATIENCE_FACTOR * participantSettings.patience().beforeRefusing();
  }

  /** Returns whether a task belongs in this lane. If so, it comes back from {@link #fetched}. */
  boolean enqueue(RowTask rowTask) {
    return !largeRowsOf(rowTask).isEmpty() && queue.add(rowTask);
  }

  long awaitedBytes() {
    return awaitedBytes;
  }

  boolean hasQueue() {
    return !queue.isEmpty();
  }

  /**
   * Takes out the requests that have queued for too long. A coordinator gives a read up without a
   * word, so a longer queue would be served for nobody, and keep out the work that is wanted.
   */
  List<PendingRequest> patrol() {
    var overdue = new ArrayList<PendingRequest>();
    for (Iterator<RowTask> tasks = queue.iterator(); tasks.hasNext(); ) {
      if (tasks.next() instanceof PendingRequest pendingRequest
          && ++pendingRequest.patrolsInLane >= patrolsAllowed) {
        tasks.remove();
        overdue.add(pendingRequest);
      }
    }
    return overdue;
  }

  /**
   * Begins the next fetch. The table is asked only once the results of the last have left.
   *
   * @param isWanted false for a request that has been called off, or answered through a copy
   */
  void advance(Predicate<PendingRequest> isWanted, Context context) {
    if (queue.isEmpty() || !fetching.isEmpty()) {
      return;
    }
    rowCache.shed(lockManager::isInUse);
    // What is left belongs to attempts that may be in doubt, so nobody waits for it to go. Without
    // room, requests go on without their bodies, and are refused.
    boolean hasRoom = rowCache.heldBytes() < memoryBytes;
    long mostBytes =
        Math.min(
            memoryBytes / FETCHES_IN_MEMORY,
            context.evenShareOf(Participant.MEMORY) / FETCHES_IN_SHARE);
    for (long bytes = 0; !queue.isEmpty() && bytes < mostBytes; ) {
      RowTask rowTask = queue.removeFirst();
      fetching.add(rowTask);
      if (rowTask instanceof PendingRequest pendingRequest && !isWanted.test(pendingRequest)) {
        continue;
      }
      var missing = new ArrayList<Bytes>();
      long missingBytes = 0;
      for (Bytes row : largeRowsOf(rowTask)) {
        bytes += rowCache.cellIn(row).length();
        if (rowCache.cellIn(row).isOutline() && !outlines.containsKey(RowKeys.bodyOf(row))) {
          missing.add(row);
          missingBytes += rowCache.cellIn(row).length();
        }
      }
      if (rowTask instanceof RowTask.Recovery
          || (hasRoom && context.tryToReserve(Participant.MEMORY, missingBytes))) {
        missing.forEach(row -> outlines.put(RowKeys.bodyOf(row), row));
        awaitedBytes += missingBytes;
      }
    }
    List<Bytes> bodies = outlines.keySet().stream().sorted().toList();
    writePipeline.sendOnceDurable(
        context.self(Table.REPLICA), new Table.Read(leadership, ReadPurpose.BODIES.id(), bodies));
  }

  /** Takes the table's answer, and returns the tasks that waited for it. */
  List<RowTask> fetched(List<Disk.Row> bodies, Context context) {
    for (Disk.Row body : bodies) {
      context.mark("fetched a large value");
      rowCache.fill(outlines.get(body.key()), (ShardRow.LargeValue) body.value());
    }
    List<RowTask> ready = List.copyOf(fetching);
    fetching.clear();
    outlines.clear();
    awaitedBytes = 0;
    return ready;
  }

  /** The last word, since values may have changed while a request waited for its keys. */
  boolean allowVoteOn(PendingRequest pendingRequest) {
    Set<Bytes> rows = largeRowsOf(pendingRequest);
    return rows.isEmpty()
        || (writePipeline.heldBytes() < memoryBytes
            && rows.stream().noneMatch(row -> rowCache.cellIn(row).isOutline()));
  }

  /**
   * Whether the node has room to log a vote with its results. A value is loaded once for all who
   * read it, but each of their votes makes copies of it on its way to the disk.
   */
  boolean allowLogging(PendingRequest pendingRequest, Vote vote, Context context) {
    return largeRowsOf(pendingRequest).isEmpty()
        || !vote.showsValues()
        || context.tryToReserve(Participant.MEMORY, vote.resultBytes());
  }

  /** The large values that a request examines, for which the node has found room already. */
  long examinedBytes(PendingRequest pendingRequest) {
    long bytes = 0;
    for (Bytes row : largeRowsOf(pendingRequest)) {
      bytes += rowCache.cellIn(row).length();
    }
    return bytes;
  }

  /** The rows with large values that a task examines. */
  private Set<Bytes> largeRowsOf(RowTask rowTask) {
    RowTask judged = rowTask instanceof RowTask.Recovery recovery ? recovery.request() : rowTask;
    if (!rowCache.hasLargeRows() || !(judged instanceof PendingRequest pendingRequest)) {
      return Set.of();
    }
    var rows = new LinkedHashSet<Bytes>();
    for (Op op : VoteEvaluator.affordable(pendingRequest.judged(), rowCache::cell)) {
      if (OpEvaluator.examines(op) && rowCache.isLarge(RowKeys.data(op.key()))) {
        rows.add(RowKeys.data(op.key()));
      }
    }
    return rows;
  }
}
