package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Optional;

/** What the parts of a leader work with. All of it is dropped when the reign ends. */
final class LeaderState {
  final int shard;
  final long reign;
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
      long reign,
      ParticipantSettings participantSettings) {
    this.shard = shard;
    this.reign = reign;
    writePipeline = new WritePipeline(reign, participantSettings.limits().batchBytes());
    slotOwnership = new SlotOwnership(foundedWith, map, writePipeline);
    rowCache = new RowCache(reign, writePipeline, participantSettings.limits().inlineBytes());
    splitCheckpoint = new SplitCheckpoint(writePipeline, participantSettings.copying());
    keyspace =
        new Keyspace(
            rowCache, writePipeline, splitCheckpoint, participantSettings.generationsKept());
    lockManager = new LockManager(rowCache, participantSettings);
    verifiedRecoveryPoints = new VerifiedRecoveryPoints(this, participantSettings);
    deferredVoteReplies =
        new DeferredVoteReplies(writePipeline, lockManager, verifiedRecoveryPoints);
    shardAdmission = new ShardAdmission(rowCache, writePipeline, participantSettings.limits());
    largeValueLoader =
        new LargeValueLoader(reign, rowCache, writePipeline, lockManager, participantSettings);
  }
}
