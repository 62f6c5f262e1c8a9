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
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.ShardRow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard names stamps that it stored before the recording began, and that are no watermarks. */
class StoredStampsRecordingTest {
  private static final ShardMap MAP = ShardMap.even(List.of(List.of(0, 1, 2), List.of(0, 1, 2)));
  private static final SlotRange OWN = MAP.ranges().getFirst().slots();
  private static final int OTHER_SLOT = MAP.ranges().getLast().last();
  private static final Ref<?> REPLICA = Shard.REPLICA.at(0, "0");
  private static final Ref<PeerShard.Message> PEER = PeerShard.at(0, 1);

  private final TraceValidator shard = resumed();

  @ParameterizedTest
  @ValueSource(longs = {3, 7})
  void itAsksForTheSealsOfItsLastAndNextPeriod(long below) {
    askForSeal(below);
  }

  @Test
  void butForNoOther() {
    assertThatThrownBy(() -> askForSeal(8)).isInstanceOf(ConformanceViolation.class);
  }

  @Test
  void itIsClearOnlyFromItsLastSplitOn() {
    var queryDecidedRange = new PeerShard.QueryDecidedRange(9, OWN.last(), PEER);
    shard.follow(
        new RecordedStep(
            0, REPLICA, Kind.TOOK, REPLICA.as(PeerShard.SHARD), queryDecidedRange, 20));
    send(new PeerShard.DecidedRange(OWN, 2, 9));
  }

  private void askForSeal(long below) {
    send(new PeerShard.Seal(below, OTHER_SLOT, REPLICA.as(PeerShard.SHARD)));
  }

  private void send(PeerShard.Message message) {
    shard.follow(new RecordedStep(1, REPLICA, Kind.SENT, PEER, message, 20));
    shard.finish();
  }

  private static TraceValidator resumed() {
    var model = new ShardModel(MAP, 0, new ShardModel.Aging(1, 2), SpillableMaps.IN_MEMORY);
    var guide = new ShardGuide(SpillableMaps.IN_MEMORY);
    var rows = new ShardRows(0, OWN, VoteEvaluator.first(1), model, SpillableMaps.IN_MEMORY);
    rows.add(new Disk.Row(Bytes.of("marks"), new ShardRow.Watermarks(0, 5, 9)));
    rows.add(new Disk.Row(Bytes.of("progress"), new ShardRow.VoteGcProgress(0, 7, 3, 0)));
    rows.add(new Disk.Row(Bytes.of("collected"), new ShardRow.PartialGcProgress(List.of(), 0, 2)));
    rows.finish(guide);
    return new GuidedValidator<>("shard", ShardGuide.BOUNDARY, model, guide);
  }
}
