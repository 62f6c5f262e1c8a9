package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.SlotWatermarks;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.shard.model.InitialShardState;
import dev.piecewise.store.contracts.shard.model.ShardContents;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.StoredVote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Turns the rows of one shard's table into the starting state of its lineage's model. */
final class ShardRows {
  private final int shard;
  private final SlotRange slots;
  private final ShardModel model;
  private final SpillableMap<AttemptId, Vote> votes;
  private final List<Disk.Row> numbered = new ArrayList<>();
  private final List<Long> noted = new ArrayList<>();
  private ShardRow.Watermarks marks = new ShardRow.Watermarks(0, 0, 0);
  private List<ShardRow.CollectedRange> stretches = List.of();
  private ShardRow.OwnershipRecord ownershipRecord;
  private VoteEvaluator voteEvaluator;

  ShardRows(
      int shard,
      SlotRange slots,
      VoteEvaluator first,
      ShardModel model,
      SpillableMaps spillableMaps) {
    this.shard = shard;
    this.slots = slots;
    this.model = model;
    voteEvaluator = first;
    votes = spillableMaps.create();
  }

  void add(Disk.Row row) {
    ShardContents shardContents = model.contents();
    StoredVote.in(row.key(), row.value()).forEach(it -> votes.put(it.attempt(), it.vote()));
    switch (row.value()) {
      case ShardRow.Data(VersionedValue stream) when stream.isStream() && isOwn(row) ->
          shardContents.put(RowKeys.keyIn(row.key()), stream);
      case ShardRow.Data(VersionedValue versionedValue) when isOwn(row) -> {
        // A large value and its outline may come in either order.
        Bytes key = RowKeys.keyIn(row.key());
        Optional<Bytes> value =
            versionedValue.isOutline() ? shardContents.cell(key).value() : versionedValue.value();
        shardContents.put(
            key, new VersionedValue(value, versionedValue.version(), 0, versionedValue.expiry()));
      }
      case ShardRow.LargeValue(Bytes value) when isOwn(row) -> {
        Bytes key = RowKeys.keyIn(row.key());
        shardContents.put(key, shardContents.cell(key).filledWith(value));
      }
      case ShardRow.OutcomeRecord(var recordedOutcome, long generation, _, _, _, _)
          when isOwn(row) ->
          shardContents.put(
              RowKeys.keyIn(row.key()), new ShardContents.IdRecord(recordedOutcome, generation));
      case ShardRow.AbridgedVote _ ->
          throw new ValidationInconclusive("the recording starts with an abridged vote");
      case ShardRow.Prepared _, ShardRow.CommittedRows _ -> numbered.add(row);
      case ShardRow.Generation(long number, long expiredBelowMillis, _, _, _, _, _) ->
          voteEvaluator =
              new VoteEvaluator(number, voteEvaluator.generationsKept(), expiredBelowMillis);
      case ShardRow.LastLoss _ ->
          throw new ValidationInconclusive("the shard masks its versions since a recovery");
      case ShardRow.Watermarks stored -> marks = stored;
      case ShardRow.VoteGcProgress it -> noted.addAll(List.of(it.nextSeal(), it.lastSeal()));
      case ShardRow.PartialGcProgress stored -> {
        stretches = stored.stretches();
        noted.add(stored.sharedBelow());
      }
      case ShardRow.OwnershipRecord stored -> ownershipRecord = stored;
      default -> {}
    }
  }

  /** A parent may not yet have deleted what it handed over. */
  private boolean isOwn(Disk.Row row) {
    return slots.contains(Slots.of(RowKeys.keyIn(row.key())));
  }

  void finish(ShardGuide guide) {
    guide.collected(stretches);
    model.resume(
        new InitialShardState(
            shard,
            slots,
            ownershipRecord == null ? List.of() : ownershipRecord.gifts(),
            voteEvaluator,
            new InitialShardState.Marks(
                marks.forgottenBelow(), marks.sealedBelow(), marks.votedBelow(), noted),
            votes,
            undecided(),
            stretches.stream().flatMap(ShardRows::clearIn).toList()));
  }

  private List<InitialShardState.Undecided> undecided() {
    var undecided = new ArrayList<InitialShardState.Undecided>();
    for (Disk.Row row : CommittedYes.resolve(numbered)) {
      if (row.value() instanceof ShardRow.Prepared it
          && it.part().slots().anyMatch(slots::contains)) {
        if (!it.part().slots().allMatch(slots::contains)) {
          throw new ValidationInconclusive(
              "the recording starts with an attempt in doubt across a split");
        }
        var prepare = new Shard.Prepare(it.attempt(), it.age(), it.slots(), it.part(), null);
        undecided.add(new InitialShardState.Undecided(prepare, it.judge()));
      }
    }
    return undecided;
  }

  private static Stream<PeerShard.DecidedRange> clearIn(ShardRow.CollectedRange collectedRange) {
    var kept = new SlotWatermarks();
    collectedRange.kept().forEach(slots -> kept.raise(slots, 1));
    return kept.below(1).stream()
        .map(it -> new PeerShard.DecidedRange(it, collectedRange.from(), collectedRange.below()));
  }
}
