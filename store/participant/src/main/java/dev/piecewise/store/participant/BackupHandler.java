package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/** Answers the requests of {@link Backup}, with one query to the table at a time. */
final class BackupHandler {
  /** A request beyond these is dropped, and its reader asks again. */
  private static final int MOST_QUEUED = 64;

  private static final int MOST_BATCHES = 4_096;

  private record Waiting(Backup.Request request, Deque<AttemptId> awaited) {}

  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final Keyspace keyspace;
  private final PreparedTransactions preparedTransactions;
  private final ChangeLog changeLog;

  /** Those behind a barrier. None passes it before an earlier one. */
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  private final Deque<Backup.Request> ready = new ArrayDeque<>();

  /** Null unless the table is being asked for it. */
  private Backup.Request reading;

  /** Null unless that request is for a page. */
  private BackupPageReader page;

  /** If it is for changes: the batch after which they are read. */
  private long readAfter;

  BackupHandler(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      Keyspace keyspace,
      PreparedTransactions preparedTransactions) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.keyspace = keyspace;
    this.preparedTransactions = preparedTransactions;
    changeLog = writePipeline.changeLog();
    changeLog.watch(preparedTransactions);
  }

  void take(Backup.Request request, Context context) {
    if (!slotOwnership.owns(request.slot())) {
      return;
    }
    switch (request.query()) {
      case Backup.Subscribe(int leaseTicks) -> {
        changeLog.subscribe(request.subscriber(), leaseTicks, context);
        OptionalLong start = changeLog.acknowledged(request.subscriber());
        answer(
            request,
            start.isPresent()
                ? new Backup.Subscribed(start.getAsLong())
                : new Backup.NotSubscribed());
      }
      case Backup.Unsubscribe() -> {
        changeLog.unsubscribe(request.subscriber());
        answer(request, new Backup.NotSubscribed());
      }
      case Backup.EndFeed() -> changeLog.endFeed(context);
      case Backup.ReadFeed read -> {
        changeLog.keepFeed(read.feedTicks(), true, context);
        enqueue(request, read.awaitsDecisions());
      }
      case Backup.ReadChanges(long after, _, int feedTicks) -> {
        if (feedTicks > 0) {
          changeLog.keepFeed(feedTicks, false, context);
        }
        changeLog.acknowledge(request.subscriber(), after);
        enqueue(request, false);
      }
      case Backup.AwaitDecisions() -> enqueue(request, true);
      case Backup.ReadEntries read -> {
        if (BackupEntryReader.isWithin(read, request.slot())) {
          enqueue(request, false);
        }
      }
      case Backup.ReadPage read -> {
        if (ScanCursors.slotOf(read.cursor()) == request.slot()) {
          enqueue(request, true);
        }
      }
    }
  }

  /** Follows every input while the shard serves. */
  void advance(Context context) {
    changeLog.keepTime(context);
    while (!waiting.isEmpty() && hasPassedBarrier(waiting.getFirst())) {
      ready.add(waiting.removeFirst().request());
    }
    while (reading == null && !ready.isEmpty()) {
      begin(ready.removeFirst(), context);
    }
  }

  void found(List<Disk.Row> rows, Context context) {
    if (!mayAnswer(reading)) {
      context.mark("dropped a backup's read");
    } else if (reading.query() instanceof Backup.ReadEntries read) {
      answer(reading, BackupEntryReader.answer(read, rows));
    } else if (page == null) {
      answerChanges(rows, context);
    } else {
      page.found(rows, changeLog.committedSequence());
      if (!page.isDone()) {
        context.send(context.self(Table.REPLICA), page.nextQuery(leadership));
        return;
      }
      // A split meanwhile may have deleted some of the page's rows.
      if (page.end() == endOfSlots()) {
        answer(reading, page.result(keyspace.judge().expiredBelowMillis()));
      } else {
        context.mark("read a page again after a split");
        ready.add(reading);
      }
    }
    reading = null;
    page = null;
  }

  /** A resent request replaces its earlier copy. */
  private void enqueue(Backup.Request request, boolean barrier) {
    waiting.removeIf(it -> replaces(request, it.request()));
    ready.removeIf(it -> replaces(request, it));
    if (barrier && waiting.size() + ready.size() < MOST_QUEUED) {
      waiting.add(new Waiting(request, new ArrayDeque<>(preparedTransactions.undecided())));
    } else if (!barrier && ready.size() < MOST_QUEUED) {
      ready.add(request);
    }
  }

  private static boolean replaces(Backup.Request later, Backup.Request earlier) {
    return later.subscriber() == earlier.subscriber() && later.number() == earlier.number();
  }

  private boolean hasPassedBarrier(Waiting it) {
    while (!it.awaited().isEmpty()
        && !preparedTransactions.undecided().contains(it.awaited().getFirst())) {
      it.awaited().removeFirst();
    }
    return it.awaited().isEmpty();
  }

  /** The table shows only committed writes, so it is asked once they all are. */
  private void begin(Backup.Request request, Context context) {
    if (!mayAnswer(request)) {
      return;
    }
    if (request.query() instanceof Backup.AwaitDecisions) {
      answer(request, new Backup.Decided(changeLog.sequence()));
      return;
    }
    reading = request;
    Table.Query query;
    if (request.query() instanceof Backup.ReadPage read) {
      page = new BackupPageReader(read, endOfSlots(), keyspace.fence());
      query = page.nextQuery(leadership);
    } else if (request.query() instanceof Backup.ReadEntries read) {
      query = BackupEntryReader.query(read, leadership);
    } else {
      readAfter = startOf(request).orElseThrow();
      int bytes =
          request.query() instanceof Backup.ReadFeed read
              ? read.bytes()
              : ((Backup.ReadChanges) request.query()).bytes();
      query =
          new Table.Scan(
              leadership,
              ReadPurpose.BACKUP.id(),
              RowKeys.changeBatch(readAfter + 1),
              RowKeys.changeBatch(Long.MAX_VALUE),
              MOST_BATCHES,
              Math.clamp(bytes, 1, Backup.MOST_BYTES));
    }
    writePipeline.sendOnceDurable(context.self(Table.REPLICA), query);
  }

  /** If not, it has said why, unless the slot is another shard's by now. */
  private boolean mayAnswer(Backup.Request request) {
    if (!slotOwnership.owns(request.slot())) {
      return false;
    }
    boolean subscribed = startOf(request).isPresent();
    if (!subscribed) {
      answer(request, new Backup.NotSubscribed());
    }
    return subscribed;
  }

  private OptionalLong startOf(Backup.Request request) {
    return request.query() instanceof Backup.ReadFeed read
        ? changeLog.feedStart(read.after())
        : changeLog.acknowledged(request.subscriber());
  }

  private void answerChanges(List<Disk.Row> rows, Context context) {
    if (startOf(reading).orElseThrow() != readAfter) {
      // Some of the batches may have been deleted before they were read.
      ready.add(reading);
      return;
    }
    List<ChangeBatch> batches =
        rows.stream().map(row -> ((ShardRow.LoggedChanges) row.value()).batch()).toList();
    boolean atEnd =
        batches.isEmpty() || batches.getLast().sequence() == changeLog.committedSequence();
    LogDependency position = writePipeline.committedPosition();
    if (atEnd) {
      changeLog.renew(reading.subscriber());
    } else {
      position = position.at(position.term(), batches.getLast().position());
    }
    int author =
        batches.isEmpty() ? changeLog.committedAuthor() : batches.getFirst().previousAuthor();
    var changes = new Backup.Changes(readAfter, author, batches, atEnd);
    answer(
        reading,
        position,
        reading.query() instanceof Backup.ReadFeed ? forFeed(changes, context) : changes);
  }

  /** A cursor may name a batch that this log has lost, or never had. */
  private Backup.Answer forFeed(Backup.Changes changes, Context context) {
    long last = changeLog.committedSequence();
    long previous = changes.batches().isEmpty() ? last : changes.batches().getFirst().previous();
    long undecidedFrom =
        changes.atEnd() ? changeLog.undecidedFrom() : changes.batches().getLast().undecidedFrom();
    return previous == changes.after()
        ? new Backup.FeedChanges(
            changes, undecidedFrom, last, context.clockMillis(), changeLog.ticks())
        : new Backup.NotSubscribed();
  }

  private void answer(Backup.Request request, Backup.Answer answer) {
    answer(request, writePipeline.committedPosition(), answer);
  }

  private void answer(Backup.Request request, LogDependency position, Backup.Answer answer) {
    writePipeline.sendOnceConfirmed(
        request.reader(),
        new Backup.Reply(request.number(), slotOwnership.slots(), position, answer));
  }

  private long endOfSlots() {
    return ScanCursors.startOf(slotOwnership.slots().last() + 1);
  }
}
