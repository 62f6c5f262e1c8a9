package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Ends the keys whose time has passed by the {@link ExpiryClock}. Each ends by a transaction of the
 * shard's own, which queues for its locks as any other does. A sweep finds them, a few at a time,
 * and a request that meets one first waits for it.
 */
final class KeyExpirer {
  /** What a request that has its keys may do. */
  enum Verdict {
    GO_ON,
    /** It comes back from {@link #nextReleased}. */
    WAIT,
    GIVE_UP
  }

  /** The most keys in a page of the sweep. A payment may have to wait behind that many. */
  private static final int PAGE_KEYS = 64;

  /** The least between two pages. With their size it bounds the sweep's rate. */
  private static final Duration PAUSE = Duration.ofMillis(20);

  /** A pause is so many times as long as the last page took, so a busy node sweeps more slowly. */
  private static final int PAUSE_FACTOR = 8;

  /** Between two sweeps, and so about how late a key ends that nobody touches. */
  private static final Duration REST = Duration.ofMillis(250);

  /** One for the clocks, one for the ends, and two in case those had to begin again. */
  private static final int MOST_WAITS = 4;

  /** The end of one key, from its plan until it commits or is dropped. */
  static final class Ending {
    private final Bytes indexRow;
    private final List<PendingRequest> waiters = new ArrayList<>();
    private boolean isOver;

    /** The key as the end left it. Null until then, or if it was dropped. */
    private VersionedValue left;

    private Ending(Bytes indexRow) {
      this.indexRow = indexRow;
    }

    boolean isOver() {
      return isOver;
    }

    Bytes key() {
      return ExpiryIndex.keyIn(indexRow);
    }

    Optional<VersionedValue> left() {
      return Optional.ofNullable(left);
    }
  }

  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final RowCache rowCache;
  private final Keyspace keyspace;
  private final ShardAdmission shardAdmission;
  private final ExpiryClock clock;
  private final ExpiryIndex index;
  private final int pageRows;
  private final int mostEnding;

  private final Map<Bytes, Ending> ending = new TreeMap<>();
  private final Deque<RowTask> tasks = new ArrayDeque<>();
  private final Deque<PendingRequest> released = new ArrayDeque<>();

  /** Null between two sweeps. */
  private Bytes sweepFrom;

  private boolean scanning;
  private long scanBeganMillis;
  private Duration pause = PAUSE;
  private boolean mayScan;
  private boolean timerSet;
  private boolean hasTicked;

  /** Names the ends that wait for locks. */
  private long begun;

  KeyExpirer(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      RowCache rowCache,
      Keyspace keyspace,
      ShardAdmission shardAdmission,
      ExpiryClock clock,
      int pageRows) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.rowCache = rowCache;
    this.keyspace = keyspace;
    this.shardAdmission = shardAdmission;
    this.clock = clock;
    this.pageRows = Math.min(pageRows, PAGE_KEYS);
    mostEnding = pageRows;
    index = keyspace.expiries();
  }

  Verdict judge(PendingRequest request, Context context) {
    if (index.isEmpty()) {
      return Verdict.GO_ON;
    }
    Ending last = null;
    var doubts = new ArrayList<Long>(0);
    for (LockRequest need : request.needs) {
      long atMillis = need.cached.cell().endMillis();
      if (clock.hasPassed(atMillis)) {
        last = begin(ExpiryIndex.rowOf(atMillis, RowKeys.keyIn(need.row())));
      } else if (atMillis != Expiry.NEVER
          && !request.hasAskedClocks
          && clock.mayHavePassed(atMillis, context)) {
        doubts.add(atMillis);
      }
    }
    if (last == null && doubts.isEmpty()) {
      return Verdict.GO_ON;
    } else if (++request.waitsForExpiry > MOST_WAITS) {
      return Verdict.GIVE_UP;
    } else if (!doubts.isEmpty()) {
      context.mark("asked the clocks about a key");
      clock.ask(request, doubts, context);
      released.addAll(clock.takeAnswered(context));
    } else {
      context.mark("met an overdue key");
      last.waiters.add(request);
    }
    return Verdict.WAIT;
  }

  /** For a scan that begins now. */
  ScanCutoff newCutoff() {
    return new ScanCutoff(clock);
  }

  void settle(ScanCutoff cutoff, Context context) {
    if (cutoff.hasDoubts()) {
      context.mark("asked the clocks about a scan");
      cutoff.ask(context);
      released.addAll(clock.takeAnswered(context));
    } else {
      context.mark("met an overdue key in a scan");
      cutoff.overdue().forEach(indexRow -> cutoff.await(begin(indexRow)));
    }
  }

  boolean hasWork() {
    return !tasks.isEmpty() || !released.isEmpty();
  }

  /** Null if there is none. The caller must start it. */
  RowTask nextTask() {
    return tasks.poll();
  }

  /** Only if there is work, and no task. The caller must consider it again. */
  PendingRequest nextReleased() {
    return released.remove();
  }

  /** Follows every input while the shard serves. */
  void keepTime(Context context) {
    if (!timerSet && !scanning && (!index.isEmpty() || clock.hasQuestions())) {
      timerSet = true;
      context.setTimer(LeaderTimer.END_KEYS, sweepFrom == null && hasTicked ? REST : pause);
    }
  }

  /** It also makes up for a poll that was lost. */
  void tick(Context context) {
    timerSet = false;
    hasTicked = true;
    mayScan = !scanning;
    released.addAll(clock.takeUnanswered());
    clock.poll(context);
    goOn(context);
  }

  void heardClocks(Context context) {
    if (!index.isEmpty() || clock.hasQuestions()) {
      clock.hear(context);
      goOn(context);
    }
  }

  private void goOn(Context context) {
    released.addAll(clock.takeAnswered(context));
    if (mayScan && ending.size() < mostEnding && clock.hasPassed(index.earliestMillis())) {
      mayScan = false;
      scanning = true;
      scanBeganMillis = context.elapsedMillis();
      timerSet = false;
      context.cancel(LeaderTimer.END_KEYS);
      sweepFrom = sweepFrom == null ? index.beginSweep() : sweepFrom;
      writePipeline.sendOnceDurable(
          context.self(Table.REPLICA),
          new Table.Scan(
              leadership, ReadPurpose.EXPIRIES.id(), sweepFrom, ExpiryIndex.END, pageRows));
    }
  }

  /** The sweep goes on past keys that cannot end yet. The next one comes back to them. */
  void scanned(List<Disk.Row> page, Context context) {
    scanning = false;
    long tookMillis = context.elapsedMillis() - scanBeganMillis;
    pause =
        Duration.ofMillis(Math.clamp(PAUSE_FACTOR * tookMillis, PAUSE.toMillis(), REST.toMillis()));
    Bytes lowest = page.isEmpty() ? ExpiryIndex.END : page.getFirst().key();
    for (Ending other : ending.values()) {
      lowest = ExpiryIndex.lower(lowest, other.indexRow);
    }
    index.sweptUpTo(lowest);
    List<Bytes> due =
        page.stream()
            .map(Disk.Row::key)
            .filter(row -> clock.hasPassed(ExpiryIndex.millisIn(row)))
            .toList();
    for (Bytes row : due) {
      if (!begin(row).indexRow.equals(row)) {
        index.keep(row);
      }
    }
    sweepFrom = due.size() < pageRows ? null : RowKeys.after(due.getLast());
  }

  /** With its key's row at hand, it can tell which others the end needs. */
  void plan(RowTask.Overdue task, Context context) {
    Bytes key = task.key();
    VersionedValue cell = rowCache.cell(key);
    if (cell.endMillis() != ExpiryIndex.millisIn(ending.get(key).indexRow)) {
      writePipeline.delete(ending.get(key).indexRow);
      ending.get(key).left = cell;
      finish(key, true);
    } else if (!slotOwnership.owns(Slots.of(key))) {
      // The key is a child's. While its row is here, a recovery may have it handed over again.
      context.mark("kept the expiry of a child's key");
      finish(key, false);
    } else {
      PendingRequest end =
          PendingRequest.ending(new AttemptId(0, -1, ++begun), locksFor(key, cell));
      shardAdmission.begin(end);
      tasks.add(end);
    }
    rowCache.leave(task);
  }

  /** Commits an end that has its keys, or else has an overdue target end first. */
  void end(PendingRequest end, Context context) {
    Bytes key = keyOf(end);
    VersionedValue cell = end.cellOf(key);
    if (!cell.isHold() || !isAsPlanned(end)) {
      commit(end, context);
      return;
    }
    Bytes target = cell.expiry().orElseThrow().returnTo().orElseThrow();
    // A voided hold's time says nothing of now. Two holds wait only by their times, or for ever.
    long targetMillis = end.cellOf(target).isHold() ? Expiry.NEVER : end.cellOf(target).endMillis();
    if (Expiry.awaitedBy(key, end::cellOf).isPresent() || clock.hasPassed(targetMillis)) {
      context.mark("ended a hold's target first");
      List<PendingRequest> waiters = ending.get(key).waiters;
      begin(ExpiryIndex.rowOf(end.cellOf(target).endMillis(), target)).waiters.addAll(waiters);
      waiters.clear();
      drop(end);
    } else if (targetMillis != Expiry.NEVER
        && !end.hasAskedClocks
        && clock.mayHavePassed(targetMillis, context)) {
      clock.ask(end, List.of(targetMillis), context);
      released.addAll(clock.takeAnswered(context));
    } else {
      commit(end, context);
    }
  }

  private boolean isAsPlanned(PendingRequest end) {
    Bytes key = keyOf(end);
    VersionedValue cell = end.cellOf(key);
    return cell.endMillis() == ExpiryIndex.millisIn(ending.get(key).indexRow)
        && locksFor(key, cell).equals(end.subtransaction);
  }

  /** It is dropped if an attempt has changed its key since the plan. */
  private void commit(PendingRequest end, Context context) {
    Bytes key = keyOf(end);
    Ending own = ending.get(key);
    Bytes indexRow = own.indexRow;
    boolean isAsPlanned = isAsPlanned(end);
    if (isAsPlanned) {
      context.mark("ended a key");
      context.note(indexRow);
      end.subtransaction = new Subtransaction(Optional.empty(), Expiry.endOf(key, end::cellOf));
      keyspace.commit(end, end.subtransaction, keyspace.judge(), context);
      writePipeline.keepReadsBehind();
      writePipeline.hurry(0);
    }
    own.left = end.cellOf(key);
    finish(key, isAsPlanned);
    shardAdmission.finish(end);
  }

  /** The sweep, or a request that waits, begins it again if need be. */
  void drop(PendingRequest end) {
    finish(keyOf(end), false);
    shardAdmission.finish(end);
  }

  /** Operations that need all that {@link Expiry#endOf} may. */
  private static Subtransaction locksFor(Bytes key, VersionedValue cell) {
    Expiry expiry = cell.expiry().orElseThrow();
    var ops = new ArrayList<Op>(List.of(new Op.Delete(key)));
    if (expiry.returnTo().isPresent()) {
      long left = Math.max(0, OpEvaluator.number(cell).orElseThrow());
      ops.add(new Op.Add(expiry.returnTo().get(), left));
      expiry.entry().ifPresent(ops::add);
    }
    return new Subtransaction(Optional.empty(), ops);
  }

  private Ending begin(Bytes indexRow) {
    return ending.computeIfAbsent(
        ExpiryIndex.keyIn(indexRow),
        key -> {
          tasks.add(new RowTask.Overdue(key));
          return new Ending(indexRow);
        });
  }

  private void finish(Bytes key, boolean isRowGone) {
    Ending done = ending.remove(key);
    done.isOver = true;
    released.addAll(done.waiters);
    if (!isRowGone) {
      index.keep(done.indexRow);
    }
  }

  private static Bytes keyOf(PendingRequest end) {
    return end.subtransaction.ops().getFirst().key();
  }
}
