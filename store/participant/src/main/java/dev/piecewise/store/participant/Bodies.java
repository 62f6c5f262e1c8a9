package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Vote;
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
final class Bodies {
  /** A fetch takes on tasks until they examine this share of the shard's memory. */
  private static final int FETCHES_IN_MEMORY = 64;

  /** Or this part of its even share of the node's, so that all shards can vote at once. */
  private static final int FETCHES_IN_SHARE = 8;

  /** A ticket may queue here for so many times as long as it may for its keys. */
  private static final int PATIENCE_FACTOR = 4;

  private final long reign;
  private final Workspace workspace;
  private final Outbox outbox;
  private final Locks locks;
  private final long memoryBytes;
  private final int patrolsAllowed;

  /** No longer than {@link Admission} lets it be. */
  private final Deque<Task> queue = new ArrayDeque<>();

  /** The tasks of the fetch that is under way, if one is. */
  private final List<Task> fetching = new ArrayList<>();

  /** For each body in that fetch, the row that outlines it. */
  private final Map<Bytes, Bytes> outlines = new HashMap<>();

  /** The size of those bodies. */
  private long awaitedBytes;

  Bodies(long reign, Workspace workspace, Outbox outbox, Locks locks, Settings settings) {
    this.reign = reign;
    this.workspace = workspace;
    this.outbox = outbox;
    this.locks = locks;
    memoryBytes = settings.limits().requestBytes();
    patrolsAllowed = PATIENCE_FACTOR * settings.patience().beforeRefusing();
  }

  /** Returns whether a task belongs in this lane. If so, it comes back from {@link #fetched}. */
  boolean enqueue(Task task) {
    return !largeRowsOf(task).isEmpty() && queue.add(task);
  }

  long awaitedBytes() {
    return awaitedBytes;
  }

  boolean hasQueue() {
    return !queue.isEmpty();
  }

  /**
   * Takes out the tickets that have queued for too long. A coordinator gives a read up without a
   * word, so a longer queue would be served for nobody, and keep out the work that is wanted.
   */
  List<Ticket> patrol() {
    var overdue = new ArrayList<Ticket>();
    for (Iterator<Task> tasks = queue.iterator(); tasks.hasNext(); ) {
      if (tasks.next() instanceof Ticket ticket && ++ticket.patrolsInLane >= patrolsAllowed) {
        tasks.remove();
        overdue.add(ticket);
      }
    }
    return overdue;
  }

  /**
   * Begins the next fetch. The table is asked only once the results of the last have left.
   *
   * @param isWanted false for a ticket that has been called off, or answered through a copy
   */
  void advance(Predicate<Ticket> isWanted, Context context) {
    if (queue.isEmpty() || !fetching.isEmpty()) {
      return;
    }
    workspace.shed(locks::isInUse);
    // What is left belongs to attempts that may be in doubt, so nobody waits for it to go. Without
    // room, tickets go on without their bodies, and are refused.
    boolean hasRoom = workspace.heldBytes() < memoryBytes;
    long mostBytes =
        Math.min(
            memoryBytes / FETCHES_IN_MEMORY,
            context.evenShareOf(Participant.MEMORY) / FETCHES_IN_SHARE);
    for (long bytes = 0; !queue.isEmpty() && bytes < mostBytes; ) {
      Task task = queue.removeFirst();
      fetching.add(task);
      if (task instanceof Ticket ticket && !isWanted.test(ticket)) {
        continue;
      }
      var missing = new ArrayList<Bytes>();
      long missingBytes = 0;
      for (Bytes row : largeRowsOf(task)) {
        bytes += workspace.cellIn(row).length();
        if (workspace.cellIn(row).isOutline() && !outlines.containsKey(RowKeys.bodyOf(row))) {
          missing.add(row);
          missingBytes += workspace.cellIn(row).length();
        }
      }
      if (task instanceof Task.Recovery
          || (hasRoom && context.tryToReserve(Participant.MEMORY, missingBytes))) {
        missing.forEach(row -> outlines.put(RowKeys.bodyOf(row), row));
        awaitedBytes += missingBytes;
      }
    }
    List<Bytes> bodies = outlines.keySet().stream().sorted().toList();
    outbox.sendOnceDurable(
        context.self(Table.REPLICA), new Table.Read(reign, Question.BODIES.id(), bodies));
  }

  /** Takes the table's answer, and returns the tasks that waited for it. */
  List<Task> fetched(List<Disk.Row> bodies, Context context) {
    for (Disk.Row body : bodies) {
      context.mark("fetched a large value");
      workspace.fill(outlines.get(body.key()), (Stored.Body) body.value());
    }
    List<Task> ready = List.copyOf(fetching);
    fetching.clear();
    outlines.clear();
    awaitedBytes = 0;
    return ready;
  }

  /** The last word, since values may have changed while a ticket waited for its keys. */
  boolean allowVoteOn(Ticket ticket) {
    Set<Bytes> rows = largeRowsOf(ticket);
    return rows.isEmpty()
        || (outbox.heldBytes() < memoryBytes
            && rows.stream().noneMatch(row -> workspace.cellIn(row).isOutline()));
  }

  /**
   * Whether the node has room to log a vote with its results. A value is loaded once for all who
   * read it, but each of their votes makes copies of it on its way to the disk.
   */
  boolean allowLogging(Ticket ticket, Vote vote, Context context) {
    return largeRowsOf(ticket).isEmpty()
        || !vote.showsValues()
        || context.tryToReserve(Participant.MEMORY, vote.resultBytes());
  }

  /** The rows with large values that a task examines. */
  private Set<Bytes> largeRowsOf(Task task) {
    Task judged = task instanceof Task.Recovery recovery ? recovery.ticket() : task;
    if (!workspace.hasLargeRows() || !(judged instanceof Ticket ticket)) {
      return Set.of();
    }
    var rows = new LinkedHashSet<Bytes>();
    for (Op op : Judge.affordable(ticket.part, workspace::cell)) {
      if (Meaning.examines(op) && workspace.isLarge(RowKeys.data(op.key()))) {
        rows.add(RowKeys.data(op.key()));
      }
    }
    return rows;
  }
}
