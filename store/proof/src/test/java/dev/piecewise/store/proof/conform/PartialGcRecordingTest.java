package dev.piecewise.store.proof.conform;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.conform.ConformanceViolation;
import dev.piecewise.checker.conform.GuidedValidator;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.checker.conform.TraceValidator;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard tells a coordinator that a vote is forgotten, though no other shard has settled. */
class PartialGcRecordingTest {
  private static final ShardMap MAP = ShardMap.even(List.of(List.of(0, 1, 2), List.of(0, 1, 2)));
  private static final SlotRange OTHERS = MAP.ranges().getLast().slots();
  private static final Ref<?> REPLICA = Shard.REPLICA.at(0, "0");
  private static final Ref<Shard.Reply> CLIENT = Shard.CLIENT.at(0);
  private static final AttemptId ATTEMPT = new AttemptId(1, 0, 0);
  private static final Subtransaction PART =
      Subtransaction.of(new Op.Set(Bytes.of("b"), Bytes.of("1")));
  private static final List<Integer> ACROSS = List.of(PART.slot(), OTHERS.last());
  private static final Vote YES = new Vote.Yes(List.of(new OpResult.Done()));

  private final ShardModel model =
      new ShardModel(MAP, 0, new ShardModel.Aging(1, 2), SpillableMaps.IN_MEMORY);
  private final ShardGuide guide = new ShardGuide(SpillableMaps.IN_MEMORY);
  private final TraceValidator shard =
      new GuidedValidator<>("shard", ShardGuide.BOUNDARY, model, guide);
  private long stamp;

  @Test
  void aVoteThatAnotherShardMayNeedMustBeKept() {
    commit(ACROSS);
    log(collected(2, List.of()));
    assertMustNotBeForgotten(ACROSS);
  }

  @Test
  void itMayGoOnceThatShardIsClear() {
    commit(ACROSS);
    add(REPLICA, Kind.TOOK, REPLICA.as(PeerShard.SHARD), new PeerShard.DecidedRange(OTHERS, 0, 2));
    log(collected(2, List.of()));
    tellForgotten(ACROSS);
  }

  @Test
  void aVoteThatNoOtherShardNeedsMayGo() {
    commit(List.of(PART.slot()));
    log(collected(2, List.of(OTHERS)));
    tellForgotten(List.of(PART.slot()));
  }

  @Test
  void butNotBeforeTheShardHasCollectedThatFar() {
    commit(List.of(PART.slot()));
    log(collected(1, List.of(OTHERS)));
    assertMustNotBeForgotten(List.of(PART.slot()));
  }

  @Test
  void aVoteThatWasNeverCastLooksLikeOneThatWasCollected() {
    log(collected(2, List.of(OTHERS)));
    tellForgotten(ACROSS);
  }

  @Test
  void butNotInAShardThatHasCollectedNothing() {
    assertMustNotBeForgotten(ACROSS);
  }

  @Test
  void theOtherShardMayHaveBeenClearBeforeTheRecordingBegan() {
    beginWithAVoteAnd(collected(2, List.of()));
    tellForgotten(ACROSS);
  }

  @Test
  void ifItWasNotAnEarlierVoteMustBeKeptToo() {
    beginWithAVoteAnd(collected(2, List.of(OTHERS)));
    assertMustNotBeForgotten(ACROSS);
  }

  private static Disk.Put collected(long below, List<SlotRange> kept) {
    var collectedRange = new ShardRow.CollectedRange(0, below, kept);
    return new Disk.Put(
        Bytes.of("collected"), new ShardRow.PartialGcProgress(List.of(collectedRange), 0, 0));
  }

  private void beginWithAVoteAnd(Disk.Put collected) {
    SlotRange slots = MAP.ranges().getFirst().slots();
    var rows = new ShardRows(0, slots, VoteEvaluator.first(1), model, SpillableMaps.IN_MEMORY);
    rows.add(new Disk.Row(Bytes.of("marks"), new ShardRow.Watermarks(0, 2, 2)));
    rows.add(new Disk.Row(RowKeys.vote(ATTEMPT), new ShardRow.VoteRecord(YES, ACROSS)));
    rows.add(new Disk.Row(collected.key(), collected.value()));
    rows.finish(guide);
  }

  private void log(Disk.Put row) {
    add(
        Log.REPLICA.at(0, "0"),
        Kind.SENT,
        Log.CLIENT.at(0, "0"),
        new CommitHint(0, 0, List.of(row)));
  }

  private void assertMustNotBeForgotten(List<Integer> slots) {
    assertThatThrownBy(() -> tellForgotten(slots)).isInstanceOf(ConformanceViolation.class);
  }

  private void commit(List<Integer> slots) {
    prepare(slots);
    if (slots.size() == 1) {
      add(REPLICA, Kind.NOTED, REPLICA, ATTEMPT);
    }
    log(new Disk.Put(RowKeys.vote(ATTEMPT), new ShardRow.VoteRecord(YES, slots)));
    add(
        REPLICA,
        Kind.SENT,
        CLIENT,
        new Shard.Voted(ATTEMPT, PART.slot(), YES, LogDependency.startOf(0)));
    add(
        REPLICA,
        Kind.TOOK,
        REPLICA,
        new Shard.Decide(
            ATTEMPT, true, List.of(LogDependency.startOf(0), LogDependency.startOf(1))));
  }

  private void tellForgotten(List<Integer> slots) {
    prepare(slots);
    add(REPLICA, Kind.SENT, CLIENT, new Shard.Forgotten(ATTEMPT, PART.slot()));
    shard.finish();
  }

  private void prepare(List<Integer> slots) {
    add(
        REPLICA,
        Kind.TOOK,
        REPLICA,
        new Shard.Prepare(ATTEMPT, new TransactionAge(0, 0), slots, PART, CLIENT));
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    shard.follow(new RecordedStep(stamp++, machine, kind, to, message, 20));
  }
}
