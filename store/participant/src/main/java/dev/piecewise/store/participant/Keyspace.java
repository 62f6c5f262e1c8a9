package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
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
  private long keys;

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
    keys = keyCount.keys();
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

  /** It always writes, since a parcel may have replaced a child's row. */
  void noteLoss(long name, long forcedAt) {
    lastLoss = new ShardRow.LastLoss(name, forcedAt);
    writePipeline.put(RowKeys.LAST_LOSS, lastLoss);
  }

  VoteEvaluator judge() {
    return voteEvaluator;
  }

  long keys() {
    return keys;
  }

  void reportTo(SplitCopy counting) {
    splitCopy = counting;
  }

  /** Lets go of the keys that a child has counted as its own. */
  void part(long keysGiven) {
    splitCopy = null;
    keys -= keysGiven;
    writePipeline.put(RowKeys.CENSUS, new ShardRow.KeyCount(keys));
  }

  Vote vote(Subtransaction subtransaction) {
    return new VersionMask(lastLoss.name())
        .vote(subtransaction, it -> voteEvaluator.vote(it, rowCache::cell, rowCache::outcome));
  }

  /** Makes the writes of a part on which {@code voter} said yes. */
  void commit(
      Subtransaction subtransaction, VoteEvaluator voter, Optional<PendingRequest> acrossShards) {
    long keysBefore = keys;
    voter.writes(subtransaction, rowCache::cell).forEach(this::write);
    if (keys != keysBefore) {
      writePipeline.put(RowKeys.CENSUS, new ShardRow.KeyCount(keys));
    }
    if (subtransaction.claim().isPresent()) {
      // Retention counts from now: the attempt may have been in doubt for long.
      Subtransaction.IdClaim idClaim = subtransaction.claim().get();
      Bytes row = RowKeys.id(idClaim.id());
      Optional<AttemptId> origin = acrossShards.map(pendingRequest -> pendingRequest.attemptId);
      List<Integer> slots =
          acrossShards.map(pendingRequest -> pendingRequest.slots).orElse(List.of());
      if (rowCache.get(row) instanceof ShardRow.OutcomeRecord renewed) {
        origin = renewed.attempt();
        slots = renewed.slots();
      }
      rowCache.put(
          row,
          new ShardRow.OutcomeRecord(idClaim.outcome(), voteEvaluator.generation(), origin, slots));
    }
  }

  void growOlder() {
    change(voteEvaluator.older());
  }

  void forgetId(Bytes row, RecordedOutcome recordedOutcome) {
    rowCache.delete(row);
    expire(recordedOutcome.untilMillis());
  }

  /** Refuses every new id with a deadline up to this one, for good. */
  void expire(long untilMillis) {
    change(voteEvaluator.expiring(untilMillis));
  }

  private void write(Bytes key, VersionedValue versionedValue) {
    Bytes row = RowKeys.data(key);
    int delta = (versionedValue.isPresent() ? 1 : 0) - (rowCache.cellIn(row).isPresent() ? 1 : 0);
    keys += delta;
    if (splitCopy != null && delta != 0) {
      splitCopy.expect(writePipeline.nextWrite(), row, delta);
    }
    rowCache.put(row, new ShardRow.Data(versionedValue));
    if (delta != 0) {
      splitCheckpoint.count(row, delta);
    }
    if (!versionedValue.isPresent()) {
      writePipeline.put(RowKeys.deletion(key), new ShardRow.Tombstone(voteEvaluator.generation()));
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
