package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Counts generations, and sweeps away the dated ids and deleted keys that have been kept long
 * enough.
 *
 * <p>A generation is measured by a {@link SteppedTimer}. So neither a jump of the clock nor a
 * change of leader can make one short. The next leader goes on with the generation, and with the
 * sweep.
 *
 * <p>Undated ids are never forgotten, and may be very many. So a sweep reads the ids only once the
 * dated ones are a fair share of them, and its cost is in proportion to what expires. See
 * journal/dated-ids.md.
 */
final class RetentionSweeper {
  private static final long UNKNOWN = -1;

  /** A sweep reads at most so many permanent ids for each dated one, beyond its free pages. */
  private static final int PERMANENT_PER_DATED = 4;

  private static final int FREE_PAGES = 4;

  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final RowCache rowCache;
  private final Keyspace keyspace;
  private final LockManager lockManager;
  private final ClockQuorum clocks;
  private final ParticipantSettings.Retention retention;
  private final int pageRows;
  private final SteppedTimer timer;

  /** Where a sweep that is due begins. */
  private Bytes sweepStart = RowKeys.EXPIRING_FROM;

  /** Where the sweep goes on, or null between sweeps. */
  private Bytes sweepFrom;

  /** About how many ids were not permanent when {@link Keyspace#datedIdsWritten} was as noted. */
  private long datedIds = UNKNOWN;

  private long writtenWhenCounted;

  /** The same two for the sweep that is under way, if it has seen all ids so far. */
  private long datedIdsLeft = UNKNOWN;

  private long writtenBeforeSweep;

  private Bytes sweepEnd = RowKeys.EXPIRING_TO;
  private boolean sweepDue;
  private boolean timerSet;

  RetentionSweeper(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      RowCache rowCache,
      Keyspace keyspace,
      LockManager lockManager,
      ClockQuorum clocks,
      ParticipantSettings participantSettings) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.rowCache = rowCache;
    this.keyspace = keyspace;
    this.lockManager = lockManager;
    this.clocks = clocks;
    retention = participantSettings.retention().orElseThrow();
    pageRows = participantSettings.limits().pageRows();
    Duration generation = retention.time().dividedBy(retention.generations());
    writePipeline.commitHistory().ageBy(generation);
    timer =
        new SteppedTimer(
            LeaderTimer.GROW_OLDER, generation, Duration.ZERO, participantSettings.upkeep().step());
  }

  /** A child reads its table again when the copy ends, and the row that it found may be gone. */
  void dropProgress() {
    timer.recover(0);
    datedIds = UNKNOWN;
  }

  /** The rows of a torn table may be of different generations. */
  void recover(ShardRow.RetentionProgress progress) {
    if (progress.generation() == keyspace.judge().generation()) {
      timer.recover(progress.elapsedMillis());
    }
    datedIds = progress.datedIds().orElse(UNKNOWN);
    sweepDue = progress.sweepFrom().isPresent();
    sweepStart = progress.sweepFrom().orElse(RowKeys.EXPIRING_FROM);
  }

  void keepTime(Context context) {
    if (!timerSet) {
      timerSet = true;
      timer.beginStep(context);
    }
  }

  /** Returns whether a new generation has begun. */
  boolean stepEnded(Context context) {
    timerSet = false;
    boolean older = timer.endStep();
    if (older) {
      keyspace.growOlder();
      sweepDue |= sweepFrom == null && keyspace.judge().mayForget(0);
    }
    if (sweepDue) {
      clocks.poll(context);
      sweepIfDue(context);
    }
    logProgress();
    return older;
  }

  private void logProgress() {

    Optional<Bytes> sweep = Optional.ofNullable(sweepDue ? sweepStart : sweepFrom);
    Optional<Long> dated =
        datedIds == UNKNOWN || costlyPermanentIds() <= 0
            ? Optional.empty()
            : Optional.of(datedIdsNow());
    if (timer.elapsedMillis() == 0 && sweep.isEmpty() && dated.isEmpty()) {
      writePipeline.delete(RowKeys.AGING);
    } else {
      long generation = keyspace.judge().generation();
      writePipeline.put(
          RowKeys.AGING,
          new ShardRow.RetentionProgress(generation, timer.elapsedMillis(), sweep, dated));
    }
  }

  /** A sweep begins once most clocks are known. If they are lost, the next step asks again. */
  void sweepIfDue(Context context) {
    if (sweepDue && clocks.hasMajority()) {
      sweepDue = false;
      sweepFrom = sweepStart;
      sweepStart = RowKeys.EXPIRING_FROM;
      writePipeline.commitHistory().forgetOld(keyspace.judge(), keyspace.gap());
      chooseSweepEnd();
      askForPage(context);
    }
  }

  private void chooseSweepEnd() {
    boolean seesAll = sweepFrom.compareTo(RowKeys.IDS_FROM) <= 0;
    boolean worthIt =
        datedIds == UNKNOWN
            || PERMANENT_PER_DATED * datedIdsNow() > Math.max(0, costlyPermanentIds());
    sweepEnd = seesAll && !worthIt ? RowKeys.IDS_FROM : RowKeys.EXPIRING_TO;
    writtenBeforeSweep = keyspace.datedIdsWritten();
    // A scan does not show what is yet to be committed.
    datedIdsLeft =
        seesAll && worthIt
            ? writePipeline.uncommitted().stream()
                .filter(
                    it -> it instanceof Disk.Put(_, ShardRow.OutcomeRecord id) && !id.permanent())
                .count()
            : UNKNOWN;
  }

  private long datedIdsNow() {
    return Math.max(0, datedIds) + keyspace.datedIdsWritten() - writtenWhenCounted;
  }

  private long costlyPermanentIds() {
    return keyspace.count().permanentIds() - (long) FREE_PAGES * pageRows;
  }

  /** A sweep should end within half a generation. One that finds mostly garbage is behind. */
  private Duration pause(boolean behind) {
    long pages = 1 + (keyspace.count().permanentIds() + datedIdsNow()) / pageRows;
    Duration inTime = retention.time().dividedBy(2L * retention.generations() * pages);
    return Collections.min(List.of(inTime, retention.pause().dividedBy(behind ? 16 : 1)));
  }

  void askForPage(Context context) {
    context.send(
        context.self(Table.REPLICA),
        new Table.Scan(leadership, ReadPurpose.SWEEP.id(), sweepFrom, sweepEnd, pageRows));
  }

  /** Picks out the old rows of a page. The page may be stale, so they are looked at once more. */
  RowTask.Expiry sift(List<Disk.Row> page, Context context) {
    VoteEvaluator voteEvaluator = keyspace.judge();
    var old = new ArrayList<Bytes>();
    for (Disk.Row row : page) {
      if (row.value() instanceof ShardRow.Tombstone(long since) && voteEvaluator.mayForget(since)) {
        old.add(RowKeys.data(RowKeys.keyIn(row.key())));
      } else if (row.value() instanceof ShardRow.OutcomeRecord id) {
        if (id.permanent()) {
          context.mark("kept an id for ever");
          continue;
        }
        datedIdsLeft += datedIdsLeft == UNKNOWN ? 0 : 1;
        if (voteEvaluator.mayForget(id.generation())) {
          old.add(row.key());
        }
      }
    }
    sweepFrom = page.size() < pageRows ? null : RowKeys.after(page.getLast().key());
    if (sweepFrom != null) {
      context.setTimer(LeaderTimer.SWEEP, pause(2 * old.size() > page.size()));
    } else {
      endSweep();
    }
    return new RowTask.Expiry(List.copyOf(old));
  }

  private void endSweep() {
    if (datedIdsLeft != UNKNOWN) {
      datedIds = datedIdsLeft;
      writtenWhenCounted = writtenBeforeSweep;
      datedIdsLeft = UNKNOWN;
    }
    logProgress();
  }

  private void uncount() {
    datedIds -= datedIds > 0 ? 1 : 0;
    datedIdsLeft -= datedIdsLeft > 0 ? 1 : 0;
  }

  void expire(RowTask.Expiry expiry, Context context) {
    for (Bytes row : expiry.rows()) {
      if (!slotOwnership.owns(RowKeys.slotIn(row))) {
        continue;
      }
      switch (rowCache.get(row)) {
        case ShardRow.OutcomeRecord id -> expireId(row, id, context);
        case ShardRow.Data(VersionedValue versionedValue) ->
            expireDeletion(row, versionedValue, context);
        case null, default -> {}
      }
    }
    rowCache.leave(expiry);
  }

  /**
   * Forgetting an id expires every deadline up to its own. A node with a wrong clock may have let
   * in one that lies far ahead, so the id is kept until most clocks have passed it.
   */
  private void expireId(Bytes row, ShardRow.OutcomeRecord id, Context context) {
    long until = TransactionIds.deadlineOf(RowKeys.keyIn(row));
    if (id.permanent() || !keyspace.judge().mayForget(id.generation())) {
      return;
    }
    if (until == TransactionIds.NO_DEADLINE) {
      context.mark("counted an id of an earlier release");
      keyspace.makePermanent(row, id);
      uncount();
    } else if (clocks.hasPassed(until)) {
      context.mark("forgot an id");
      keyspace.forgetId(row);
      uncount();
    } else {
      context.mark("kept an id until its deadline");
    }
  }

  /** An undecided attempt still has to write a version above this one, however old it is. */
  private void expireDeletion(Bytes row, VersionedValue versionedValue, Context context) {
    boolean forget = keyspace.judge().mayForget(versionedValue) && !lockManager.isInUse(row);
    if (forget) {
      context.mark("forgot a deleted key");
      rowCache.delete(row);
    }
    if (forget || versionedValue.isPresent()) {
      writePipeline.delete(RowKeys.deletion(RowKeys.keyIn(row)));
    }
  }
}
