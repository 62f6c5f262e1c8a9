package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Lists the entries for the reads of streams. Such a read has found its stream's head as any read
 * would, and then holds nothing up: entries never change, and later ones are left out.
 */
final class EntryReader {
  /** Each may be sent a page, so this bounds their memory. */
  private static final int MOST_SEARCHING = 8;

  /** {@code write} is the last that changed the head. */
  private record Read(PendingRequest request, EntrySearch search, long write) {
    CachedRow stream() {
      return request.needs[0].cached;
    }
  }

  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final ShardAdmission shardAdmission;
  private final int pageRows;

  /** No longer than {@link ShardAdmission} lets it be. */
  private final Deque<Read> waiting = new ArrayDeque<>();

  /** In the order of their queries. */
  private final Deque<Read> searching = new ArrayDeque<>();

  private long lastWritten;

  EntryReader(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      ShardAdmission shardAdmission,
      int pageRows) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.shardAdmission = shardAdmission;
    this.pageRows = pageRows;
  }

  /** Takes over a read that has its vote, if there are entries to list for it. */
  boolean takes(PendingRequest read) {
    List<Op> ops = read.subtransaction.ops();
    holdBackCounts(read, ops);
    if (!read.isLockFreeRead()
        || ops.size() > 1
        || !(ops.getFirst() instanceof Op.ReadEntries(Bytes key, EntryRange range))
        || !read.cellOf(key).isStream()) {
      return false;
    }
    CachedRow row = read.rowOf(key);
    StreamHead head = row.cell().stream();
    var search = new EntrySearch(EntryRows.of(row, head.created()), head, range, pageRows);
    if (row.write == writePipeline.nextWrite()) {
      writePipeline.hurry(0);
    }
    return waiting.add(new Read(read, search, row.write));
  }

  /**
   * A count stands for the entries that are read after it. Until they are committed, the next
   * leader may apply the same decisions in another order, and so make other entries.
   */
  private void holdBackCounts(PendingRequest read, List<Op> ops) {
    for (int index = 0; index < ops.size(); index++) {
      if (ops.get(index) instanceof Op.CountEntries(Bytes key)
          && read.rowOf(key).write > lastWritten) {
        writePipeline.keepReadsBehind();
      }
    }
  }

  void written(long write) {
    lastWritten = write;
  }

  /** Follows every input. The table shows only committed writes, so a read waits for its head's. */
  void advance(Context context) {
    while (!waiting.isEmpty()
        && searching.size() < MOST_SEARCHING
        && waiting.getFirst().write() <= lastWritten) {
      goOn(waiting.removeFirst(), context);
    }
  }

  /** Returns a read that has to begin again, because rows may have been deleted under it. */
  Optional<PendingRequest> found(List<Disk.Row> rows, Context context) {
    Read read = searching.removeFirst();
    PendingRequest request = read.request();
    if (!slotOwnership.owns(request.slot) || hasLostEntries(read)) {
      context.mark("read entries again");
      return Optional.of(request);
    }
    read.search().found(rows);
    goOn(read, context);
    return Optional.empty();
  }

  private static boolean hasLostEntries(Read read) {
    VersionedValue now = read.stream().cell();
    StreamHead before = read.search().head();
    return !now.isStream()
        || now.stream().created() != before.created()
        || now.stream().first() != before.first();
  }

  private void goOn(Read read, Context context) {
    Optional<OpResult.Entries> page = read.search().page();
    if (page.isEmpty()) {
      searching.add(read);
      context.send(context.self(Table.REPLICA), read.search().nextQuery(leadership));
      return;
    }
    context.mark("listed entries");
    PendingRequest request = read.request();
    var yes = new Vote.Yes(List.of(page.get()));
    writePipeline.answerRead(
        request.client,
        new Shard.Voted(request.attemptId, request.slot, yes, writePipeline.committedPosition()));
    shardAdmission.finish(request);
  }
}
