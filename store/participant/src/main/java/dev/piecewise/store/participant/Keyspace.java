package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.util.List;
import java.util.Optional;

/** The clients' keys and ids: what parts are judged by, and what committing them changes. */
final class Keyspace {
  private final RowCache rowCache;
  private final WritePipeline writePipeline;
  private final SplitCheckpoint splitCheckpoint;
  private VoteEvaluator voteEvaluator;
  private ShardRow.LastLoss lastLoss = new ShardRow.LastLoss(0, 0);
  private ShardRow.KeyCount count = ShardRow.KeyCount.ZERO;

  /** How many outcomes of dated ids this leader has written. */
  private long datedIdsWritten;

  /** Null unless a split is counting the keys that it copies. */
  private SplitCopy splitCopy;

  Keyspace(
      RowCache rowCache,
      WritePipeline writePipeline,
      SplitCheckpoint splitCheckpoint,
      int generationsKept) {
    this.rowCache = rowCache;
    this.writePipeline = writePipeline;
    this.splitCheckpoint = splitCheckpoint;
    voteEvaluator = VoteEvaluator.first(generationsKept);
  }

  void recover(ShardRow.Generation generation) {
    voteEvaluator =
        new VoteEvaluator(
            generation.number(), voteEvaluator.generationsKept(), generation.expiredBelowMillis());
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

  Vote vote(Subtransaction subtransaction) {
    return new VersionMask(lastLoss.name())
        .vote(subtransaction, it -> voteEvaluator.vote(it, rowCache::cell, rowCache::outcome));
  }

  /** Makes the writes of a part on which {@code voter} said yes. */
  void commit(
      Subtransaction subtransaction, VoteEvaluator voter, Optional<PendingRequest> acrossShards) {
    ShardRow.KeyCount before = count;
    voter.writes(subtransaction, rowCache::cell).forEach(this::write);
    if (subtransaction.claim().isPresent()) {
      // Retention counts from now: the attempt may have been in doubt for long.
      Subtransaction.IdClaim idClaim = subtransaction.claim().get();
      // An operator may have marked the id while this attempt held it.
      RecordedOutcome outcome =
          rowCache
              .outcome(idClaim.id())
              .filter(RecordedOutcome::isUncertain)
              .orElse(idClaim.outcome());
      write(
          RowKeys.id(idClaim.id()),
          new ShardRow.OutcomeRecord(
              outcome,
              voteEvaluator.generation(),
              acrossShards.map(pendingRequest -> pendingRequest.attemptId),
              acrossShards.map(pendingRequest -> pendingRequest.slots).orElse(List.of()),
              !TransactionIds.isDated(idClaim.id())));
    }
    logCountUnless(before);
    if (writePipeline.changeLog().isOn()) {
      writePipeline.changeLog().append(describe(subtransaction, acrossShards));
    }
  }

  private static ChangeBatch.Commit describe(
      Subtransaction own, Optional<PendingRequest> acrossShards) {
    return acrossShards
        .map(
            it ->
                new ChangeBatch.Commit(
                    own, Optional.of(it.attemptId), it.slots.size(), own.equals(it.subtransaction)))
        .orElseGet(() -> new ChangeBatch.Commit(own, Optional.empty(), 1, true));
  }

  /** The attempt that committed stays on record, since an {@link OutcomeSearch} may need it. */
  void markUncertain(Bytes id) {
    ShardRow.KeyCount before = count;
    Bytes row = RowKeys.id(id);
    var known = Optional.ofNullable((ShardRow.OutcomeRecord) rowCache.get(row));
    write(
        row,
        new ShardRow.OutcomeRecord(
            RecordedOutcome.uncertain(),
            voteEvaluator.generation(),
            known.flatMap(ShardRow.OutcomeRecord::attempt),
            known.map(ShardRow.OutcomeRecord::slots).orElse(List.of()),
            !TransactionIds.isDated(id)));
    logCountUnless(before);
    writePipeline.keepReadsBehind();
    writePipeline.changeLog().endSubscriptions();
  }

  /** Adds an undated id's outcome that the first release wrote to the count. */
  void makePermanent(Bytes row, ShardRow.OutcomeRecord outcome) {
    ShardRow.KeyCount before = count;
    write(row, outcome.asPermanent());
    logCountUnless(before);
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

  private void write(Bytes key, VersionedValue versionedValue) {
    Bytes row = RowKeys.data(key);
    int delta = (versionedValue.isPresent() ? 1 : 0) - (rowCache.cellIn(row).isPresent() ? 1 : 0);
    put(row, new ShardRow.Data(versionedValue), delta);
    if (!versionedValue.isPresent()) {
      writePipeline.put(RowKeys.deletion(key), new ShardRow.Tombstone(voteEvaluator.generation()));
    }
  }

  private void write(Bytes row, ShardRow.OutcomeRecord outcome) {
    boolean counted = rowCache.get(row) instanceof ShardRow.OutcomeRecord old && old.permanent();
    put(row, outcome, outcome.permanent() && !counted ? 1 : 0);
    datedIdsWritten += outcome.permanent() ? 0 : 1;
  }

  /** {@code delta} is what the row adds to the count. */
  private void put(Bytes row, ShardRow value, int delta) {
    if (splitCopy != null && delta != 0) {
      splitCopy.expect(writePipeline.nextWrite(), row, delta);
    }
    rowCache.put(row, value);
    if (delta != 0) {
      count = count.plus(row, delta);
      splitCheckpoint.count(row, delta);
    }
  }

  private void logCountUnless(ShardRow.KeyCount unchanged) {
    if (!count.equals(unchanged)) {
      writePipeline.put(RowKeys.KEY_COUNT, count);
    }
  }

  private void change(VoteEvaluator next) {
    if (!next.equals(voteEvaluator)) {
      voteEvaluator = next;
      writePipeline.put(
          RowKeys.GENERATION,
          new ShardRow.Generation(next.generation(), next.expiredBelowMillis()));
    }
  }
}
