package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The clients' keys and ids: what parts are judged by, and what committing them changes. */
final class Keyspace {
  private static final ShardRow.LastLoss NO_LOSS = new ShardRow.LastLoss(0, 0);

  private final RowCache rowCache;
  private final WritePipeline writePipeline;
  private final SplitCheckpoint splitCheckpoint;
  private final StreamWriter streamWriter;
  private final ExpiryIndex expiries;
  private VoteEvaluator voteEvaluator;
  private ShardRow.LastLoss lastLoss = NO_LOSS;
  private ShardRow.KeyCount count = ShardRow.KeyCount.ZERO;
  private Optional<ShardRow.HistoryGap> gap = Optional.empty();
  private Optional<IdFence> fence = Optional.empty();
  private List<Long> fencesRaised = List.of();
  private boolean historyBegun = true;
  private long copiedDeadlinesBelowMillis;

  /** How many outcomes of dated ids this leader has written. */
  private long datedIdsWritten;

  /** Null unless a split is counting the keys that it copies. */
  private SplitCopy splitCopy;

  Keyspace(
      RowCache rowCache,
      WritePipeline writePipeline,
      SplitCheckpoint splitCheckpoint,
      ParticipantSettings settings) {
    this.rowCache = rowCache;
    this.writePipeline = writePipeline;
    this.splitCheckpoint = splitCheckpoint;
    voteEvaluator = VoteEvaluator.first(settings.generationsKept());
    expiries = new ExpiryIndex(writePipeline);
    streamWriter = new StreamWriter(rowCache, writePipeline, settings.limits().pageRows());
  }

  /** See {@link VoteGarbageCollector#forgetRecovered}. */
  void forgetRecovered() {
    judgeBy(VoteEvaluator.first(voteEvaluator.generationsKept()));
    expiries.forgetRecovered();
    lastLoss = NO_LOSS;
    count = ShardRow.KeyCount.ZERO;
    gap = Optional.empty();
    fence = Optional.empty();
    fencesRaised = List.of();
    historyBegun = true;
    copiedDeadlinesBelowMillis = 0;
  }

  void recover(ShardRow.Generation generation) {
    judgeBy(
        new VoteEvaluator(
            generation.number(), voteEvaluator.generationsKept(), generation.expiredBelowMillis()));
    gap = generation.gap();
    fence = generation.fence();
    fencesRaised = generation.fencesRaised();
    historyBegun = generation.historyBegun();
    copiedDeadlinesBelowMillis = generation.copiedDeadlinesBelowMillis();
  }

  void recover(ShardRow.KeyCount keyCount) {
    count = keyCount;
  }

  void recover(ShardRow.LastLoss loss) {
    lastLoss = loss;
  }

  /** A forced restart of the table's own log counts for more than any loss that it inherits. */
  void noteForced(long forcedAt) {
    if (forcedAt != 0 && forcedAt != lastLoss.forcedAt()) {
      noteLoss(forcedAt, forcedAt);
    }
  }

  /** It always writes, since a chunk may have replaced a child's row. */
  void noteLoss(long name, long forcedAt) {
    writePipeline.changeLog().endSubscriptions();
    lastLoss = new ShardRow.LastLoss(name, forcedAt);
    writePipeline.put(RowKeys.LAST_LOSS, lastLoss);
  }

  boolean hasHistoryBegun() {
    return historyBegun;
  }

  /** For a table from before version 3, at its first start. */
  void beginHistory(long stampsBelow, long deadlinesBelowMillis) {
    historyBegun = true;
    gap =
        Optional.of(
            new ShardRow.HistoryGap(stampsBelow, deadlinesBelowMillis, voteEvaluator.generation()));
    logGeneration();
  }

  Optional<ShardRow.HistoryGap> gap() {
    return gap;
  }

  IdFence fence() {
    return fence.orElse(IdFence.NONE);
  }

  /** A replica keeps the order for good, and must not close again what was reopened since. */
  void raise(Reconciliation.RaiseFence order) {
    if (!fencesRaised.contains(order.name())) {
      fencesRaised = Stream.concat(fencesRaised.stream(), Stream.of(order.name())).toList();
      setFence(fence().and(order.fence()));
    }
  }

  /** For a table that goes on from an unfinished copy. Its history lacks rows for good. */
  void closeCopied(SlotRange slots, long deadlinesBelowMillis) {
    copiedDeadlinesBelowMillis = Math.max(copiedDeadlinesBelowMillis, deadlinesBelowMillis);
    var closed = new IdFence.Closed(slots, deadlinesBelowMillis);
    setFence(fence().and(IdFence.closing(List.of(closed))));
  }

  void setFence(IdFence next) {
    fence = Optional.of(next);
    logGeneration();
    writePipeline.keepReadsBehind();
  }

  ExpiryIndex expiries() {
    return expiries;
  }

  VoteEvaluator judge() {
    return voteEvaluator;
  }

  long keys() {
    return count.keys();
  }

  ShardRow.KeyCount count() {
    return count;
  }

  long datedIdsWritten() {
    return datedIdsWritten;
  }

  void reportTo(SplitCopy counting) {
    splitCopy = counting;
  }

  /** Lets go of the keys that a child has counted as its own. */
  void part(ShardRow.KeyCount given) {
    splitCopy = null;
    count = count.minus(given);
    writePipeline.put(RowKeys.KEY_COUNT, count);
  }

  Vote vote(PendingRequest request) {
    if (fence.isPresent()) {
      request.subtransaction.claim().ifPresent(claim -> markIfFenced(claim.id(), request.idRow()));
    }
    var mask = new VersionMask(lastLoss.name());
    Subtransaction part = mask.unmask(request.judged());
    Vote vote = voteEvaluator.vote(part, request::cellOf, _ -> request.idRow().outcome());
    return mask.mask(part, vote, voteEvaluator);
  }

  /** Makes the writes of a request on which {@code voter} said yes, or of a share of its part. */
  void commit(PendingRequest request, Subtransaction share, VoteEvaluator voter, Context context) {
    ShardRow.KeyCount before = count;
    List<StreamEntry.Stamp> stamps = StreamWriter.stamp(request, share, context);
    voter.writes(share, request::cellOf).forEach((key, value) -> write(request.rowOf(key), value));
    if (!stamps.isEmpty()) {
      streamWriter.addEntries(request, share, stamps);
    }
    Optional<AttemptId> acrossShards =
        request.spansShards() ? Optional.of(request.attemptId) : Optional.empty();
    if (share.claim().isPresent()) {
      // Retention counts from now: the attempt may have been in doubt for long.
      Subtransaction.IdClaim idClaim = share.claim().get();
      // An operator may have marked the id while this attempt held it.
      RecordedOutcome outcome =
          request.idRow().outcome().filter(RecordedOutcome::isUncertain).orElse(idClaim.outcome());
      write(
          request.idRow(),
          new ShardRow.OutcomeRecord(
              outcome,
              voteEvaluator.generation(),
              acrossShards,
              request.spansShards() ? request.slots : List.of(),
              !TransactionIds.isDated(idClaim.id()),
              gap.isEmpty() || request.attemptId.stamp() >= gap.get().stampsBelow()));
    }
    logCountUnless(before);
    if (writePipeline.changeLog().isOn()) {
      int omitted =
          ChangeBatch.Commit.stepsOf(request.subtransaction) - ChangeBatch.Commit.stepsOf(share);
      int number = request.slots.indexOf(request.slot);
      writePipeline
          .changeLog()
          .append(
              new ChangeBatch.Commit(
                  share, acrossShards, request.slots.size(), omitted, number, 0, stamps));
    }
  }

  void markUncertain(Bytes id) {
    CachedRow row = rowCache.inUse(RowKeys.id(id));
    // Each replica keeps the operator's list until it has led, so most marks are repeats. The
    // id may have been forgotten since, and no resend could take effect then either.
    boolean isNews =
        row.outcome()
            .map(it -> !it.isUncertain())
            .orElse(!voteEvaluator.hasExpired(TransactionIds.deadlineOf(id)));
    writeMark(id, row);
    if (isNews) {
      writePipeline.changeLog().endSubscriptions();
    }
  }

  /** The mark outlasts a reopening. A backup that misses it has the fence. */
  private void markIfFenced(Bytes id, CachedRow row) {
    if (row.get() instanceof ShardRow.OutcomeRecord known
        ? known.isCoveredBy(fence())
        : fence().coversUnknown(id)) {
      writeMark(id, row);
    }
  }

  /** The attempt that committed stays on record, since an {@link OutcomeSearch} may need it. */
  private void writeMark(Bytes id, CachedRow row) {
    ShardRow.KeyCount before = count;
    var known = Optional.ofNullable((ShardRow.OutcomeRecord) row.get());
    write(
        row,
        new ShardRow.OutcomeRecord(
            RecordedOutcome.uncertain(),
            voteEvaluator.generation(),
            known.flatMap(ShardRow.OutcomeRecord::attempt),
            known.map(ShardRow.OutcomeRecord::slots).orElse(List.of()),
            !TransactionIds.isDated(id),
            false));
    logCountUnless(before);
    writePipeline.keepReadsBehind();
  }

  /** Adds an undated id's outcome that the first release wrote to the count. */
  void makePermanent(Bytes row, ShardRow.OutcomeRecord outcome) {
    ShardRow.KeyCount before = count;
    write(rowCache.inUse(row), outcome.asPermanent());
    logCountUnless(before);
  }

  void markIndexed() {
    count = count.withIndex(true);
    writePipeline.put(RowKeys.KEY_COUNT, count);
  }

  void growOlder() {
    change(voteEvaluator.older());
  }

  /** From now on, every resend of the id is refused by its deadline. */
  void forgetId(Bytes row) {
    Bytes id = RowKeys.keyIn(row);
    Require.that(TransactionIds.isDated(id), "only a dated id is forgotten");
    rowCache.delete(row);
    expire(TransactionIds.deadlineOf(id));
  }

  /** Refuses every new id with a deadline up to this one, for good. */
  void expire(long untilMillis) {
    change(voteEvaluator.expiring(untilMillis));
  }

  private void write(CachedRow row, VersionedValue versionedValue) {
    int delta = (versionedValue.isPresent() ? 1 : 0) - (row.cell().isPresent() ? 1 : 0);
    expiries.update(row, versionedValue);
    if (row.cell().isStream()) {
      streamWriter.deleteEntries(row, versionedValue);
    }
    put(row, new ShardRow.Data(versionedValue), delta);
    if (delta != 0) {
      KeyIndex.update(row.key, delta > 0, writePipeline);
    }
    if (!versionedValue.isPresent()) {
      writePipeline.put(
          RowKeys.deletion(RowKeys.keyIn(row.key)),
          new ShardRow.Tombstone(voteEvaluator.generation()));
    }
  }

  private void write(CachedRow row, ShardRow.OutcomeRecord outcome) {
    boolean counted = row.get() instanceof ShardRow.OutcomeRecord old && old.permanent();
    put(row, outcome, outcome.permanent() && !counted ? 1 : 0);
    datedIdsWritten += outcome.permanent() ? 0 : 1;
  }

  /** {@code delta} is what the row adds to the count. */
  private void put(CachedRow row, ShardRow value, int delta) {
    if (splitCopy != null && delta != 0) {
      splitCopy.expect(writePipeline.nextWrite(), row.key, delta);
    }
    rowCache.put(row, value);
    if (delta != 0) {
      count = count.plus(row.key, delta);
      splitCheckpoint.count(row.key, delta);
    }
  }

  private void logCountUnless(ShardRow.KeyCount unchanged) {
    if (!count.equals(unchanged)) {
      writePipeline.put(RowKeys.KEY_COUNT, count);
    }
  }

  private void change(VoteEvaluator next) {
    if (!next.equals(voteEvaluator)) {
      judgeBy(next);
      logGeneration();
    }
  }

  private void judgeBy(VoteEvaluator next) {
    voteEvaluator = next;
    writePipeline.commitHistory().enter(next.generation());
  }

  private void logGeneration() {
    writePipeline.put(
        RowKeys.GENERATION,
        new ShardRow.Generation(
            voteEvaluator.generation(),
            voteEvaluator.expiredBelowMillis(),
            gap,
            fence,
            fencesRaised,
            historyBegun,
            copiedDeadlinesBelowMillis));
  }
}
