package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.Optional;

/** What the parts of a leader work with. All of it is dropped when the reign ends. */
final class LeaderState {
  final int shard;
  final long reign;

  /** See {@link LeadershipStart#forcedAt}. */
  final long forcedAt;

  final WritePipeline writePipeline;
  final SlotOwnership slotOwnership;
  final RowCache rowCache;
  final SplitCheckpoint splitCheckpoint;
  final Keyspace keyspace;
  final LockManager lockManager;
  final VerifiedRecoveryPoints verifiedRecoveryPoints;
  final DeferredVoteReplies deferredVoteReplies;
  final ShardAdmission shardAdmission;
  final LargeValueLoader largeValueLoader;

  LeaderState(
      int shard,
      Optional<SlotRange> foundedWith,
      ShardMap map,
      Table.BecameLeader leadership,
      String fetcher,
      ParticipantSettings participantSettings) {
    this.shard = shard;
    reign = leadership.reign();
    forcedAt = leadership.start().forcedAt();
    writePipeline =
        new WritePipeline(reign, leadership.start(), participantSettings.limits().batchBytes());
    slotOwnership = new SlotOwnership(foundedWith, map, writePipeline);
    rowCache = new RowCache(reign, writePipeline, participantSettings.limits().inlineBytes());
    splitCheckpoint = new SplitCheckpoint(writePipeline, participantSettings.copying());
    keyspace =
        new Keyspace(
            rowCache, writePipeline, splitCheckpoint, participantSettings.generationsKept());
    lockManager = new LockManager(rowCache, participantSettings);
    verifiedRecoveryPoints = new VerifiedRecoveryPoints(this, fetcher, participantSettings);
    deferredVoteReplies =
        new DeferredVoteReplies(writePipeline, lockManager, verifiedRecoveryPoints);
    shardAdmission = new ShardAdmission(rowCache, writePipeline, participantSettings.limits());
    largeValueLoader =
        new LargeValueLoader(reign, rowCache, writePipeline, lockManager, participantSettings);
  }
}
