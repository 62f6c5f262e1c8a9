package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Scans and counts. They take no locks, but each waits for the attempts that were undecided when it
 * came: those may have been acknowledged, and then their keys must show.
 */
final class KeyScans {
  /** Surveys are rare and heavy, so they have a small bound of their own. */
  private static final int MOST_AT_ONCE = 64;

  /** A scan that meets more is not answered, since its page would not fit in memory. */
  static final int MOST_KEYS_OF_A_CURSOR = 4_096;

  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final Keyspace keyspace;
  private final PreparedTransactions preparedTransactions;
  private final KeyExpirer keyExpirer;
  private final int pageRows;
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** Null unless the table is being asked. */
  private Page scanning;

  /** Null unless that page is of a range. */
  private RangeReader range;

  private record Page(Shard.Scan scan, int rows, ScanCutoff cutoff) {}

  private static final class Waiting {
    final Shard.Request request;
    final ScanCutoff cutoff;
    final Deque<AttemptId> awaited;

    /** Null unless it has been read, and waits for its cutoff. */
    Shard.Keys page;

    Waiting(Shard.Request request, ScanCutoff cutoff, List<AttemptId> awaited) {
      this.request = request;
      this.cutoff = cutoff;
      this.awaited = new ArrayDeque<>(awaited);
    }
  }

  KeyScans(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      Keyspace keyspace,
      PreparedTransactions preparedTransactions,
      KeyExpirer keyExpirer,
      int pageRows) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.keyspace = keyspace;
    this.preparedTransactions = preparedTransactions;
    this.keyExpirer = keyExpirer;
    this.pageRows = pageRows;
  }

  /**
   * Takes a scan or a count. One that finds no room, or no index, is dropped, and its client asks
   * again. To say {@link Shard.Overloaded} would stop the client's other work here, for as long as
   * an attempt is in doubt.
   */
  void add(Shard.Request request) {
    boolean lacksIndex =
        request instanceof Shard.Scan scan
            && scan.prefix().isPresent()
            && !keyspace.count().indexed();
    if (!lacksIndex
        && waiting.stream().noneMatch(earlier -> earlier.request.equals(request))
        && makeRoom()) {
      waiting.add(
          new Waiting(request, keyExpirer.newCutoff(), preparedTransactions.awaitedBy(request)));
    }
  }

  /** Those that wait for an attempt in doubt must not keep the others out. */
  private boolean makeRoom() {
    return waiting.size() + (scanning == null ? 0 : 1) < MOST_AT_ONCE
        || waiting.reversed().stream()
            .filter(it -> !isReady(it))
            .findFirst()
            .map(waiting::remove)
            .orElse(false);
  }

  /** Starts those that need wait no longer. */
  void advance(Context context) {
    if (waiting.isEmpty()) {
      return;
    }
    for (Iterator<Waiting> surveys = waiting.iterator(); scanning == null && surveys.hasNext(); ) {
      Waiting survey = surveys.next();
      if (!isReady(survey)) {
        continue;
      }
      surveys.remove();
      Shard.Request request = survey.request;
      if (request instanceof Shard.Scan scan) {
        if (survey.page != null && survey.cutoff.isSettled()) {
          List<Bytes> keys = survey.cutoff.withoutEnded(survey.page.keys());
          writePipeline.sendOnceConfirmed(
              scan.client(), new Shard.Keys(scan.attempt(), keys, survey.page.next()));
        } else if (isStillOwned(scan) && survey.cutoff.beginPage()) {
          ask(new Page(scan, Math.clamp(scan.limit(), 1, pageRows), survey.cutoff), context);
        }
      } else if (request instanceof Shard.Count(AttemptId attemptId, int slot, var client)
          && isStillOwned(slot, client)) {
        var counted = new Shard.Counted(attemptId, slotOwnership.slots(), keyspace.keys());
        writePipeline.sendOnceConfirmed(client, counted);
      }
    }
  }

  /** The row after the page, if there is one, says where the next page begins. */
  void scanned(List<Disk.Row> rows, Context context) {
    if (range != null) {
      readRange(rows, context);
      return;
    }
    Page page = scanning;
    scanning = null;
    Shard.Scan scan = page.scan();
    if (!isStillOwned(scan)) {
      return;
    }
    long next =
        rows.size() > page.rows() ? Math.min(RowKeys.cursorIn(rows.getLast().key()), end()) : end();
    if (next == scan.cursor()) {
      // More keys share one cursor than fit a page, and a page cannot end among them.
      if (2 * page.rows() <= MOST_KEYS_OF_A_CURSOR) {
        ask(new Page(scan, 2 * page.rows(), page.cutoff()), context);
      } else {
        context.mark("refused a crowded cursor");
      }
      return;
    }
    var keys = new ArrayList<Bytes>();
    for (Disk.Row row : rows) {
      if (RowKeys.cursorIn(row.key()) < next && mayShow(row, page, context)) {
        keys.add(keyIn(row));
      }
    }
    answer(page, new Shard.Keys(scan.attempt(), keys, next), context);
  }

  private void readRange(List<Disk.Row> rows, Context context) {
    Shard.Scan scan = scanning.scan();
    if (isStillOwned(scan)) {
      range.found(rows, row -> mayShow(row, scanning, context));
      Optional<Shard.Keys> page = range.page();
      if (page.isEmpty()) {
        context.send(context.self(Table.REPLICA), range.nextQuery(leadership));
        return;
      }
      context.mark(
          page.get().next() == KeyRanges.START
              ? "read a range to its end"
              : "ended a page within a range");
      answer(scanning, page.get(), context);
    }
    range = null;
    scanning = null;
  }

  private static boolean mayShow(Disk.Row row, Page page, Context context) {
    return page.cutoff().mayShow(keyIn(row), ((ShardRow.Data) row.value()).cell(), context);
  }

  private void answer(Page page, Shard.Keys keys, Context context) {
    if (page.cutoff().isSettled()) {
      writePipeline.sendOnceConfirmed(page.scan().client(), keys);
    } else {
      keyExpirer.settle(page.cutoff(), context);
      waiting.addFirst(new Waiting(page.scan(), page.cutoff(), List.of()));
      waiting.getFirst().page = keys;
    }
  }

  private boolean isReady(Waiting survey) {
    while (!survey.awaited.isEmpty()
        && !preparedTransactions.undecided().contains(survey.awaited.peek())) {
      survey.awaited.removeFirst();
    }
    return survey.awaited.isEmpty() && !survey.cutoff.isWaiting();
  }

  /** The table shows only committed writes, so it is asked once they all are. */
  private void ask(Page page, Context context) {
    scanning = page;
    if (page.scan().prefix().isPresent()) {
      range = new RangeReader(page.scan(), page.rows());
      writePipeline.sendOnceDurable(context.self(Table.REPLICA), range.nextQuery(leadership));
      return;
    }
    Bytes from = RowKeys.dataFrom(page.scan().cursor());
    Bytes to = RowKeys.dataFrom(end());
    writePipeline.sendOnceDurable(
        context.self(Table.REPLICA),
        new Table.Scan(leadership, ReadPurpose.SCAN.id(), from, to, page.rows() + 1));
  }

  private boolean isStillOwned(Shard.Scan scan) {
    return isStillOwned(scan.slot(), scan.client());
  }

  /** A split may have come while the survey waited. */
  private boolean isStillOwned(int slot, Ref<Shard.Reply> client) {
    slotOwnership.reroute(slot, client);
    return slotOwnership.owns(slot);
  }

  private long end() {
    return ScanCursors.startOf(slotOwnership.slots().last() + 1);
  }

  private static Bytes keyIn(Disk.Row row) {
    return RowKeys.keyIn(row.key());
  }
}
