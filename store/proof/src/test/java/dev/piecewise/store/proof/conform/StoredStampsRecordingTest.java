package dev.piecewise.store.proof.conform;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Entry.Kind;
import dev.piecewise.checker.conform.Follower;
import dev.piecewise.checker.conform.Guided;
import dev.piecewise.checker.conform.Unexplained;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.Stored;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard names stamps that it stored before the recording began, and that are no watermarks. */
class StoredStampsRecordingTest {
  private static final ShardMap MAP = ShardMap.even(List.of(List.of(0, 1, 2), List.of(0, 1, 2)));
  private static final Span OWN = MAP.ranges().getFirst().slots();
  private static final int OTHER_SLOT = MAP.ranges().getLast().last();
  private static final Ref<?> REPLICA = Shard.REPLICA.at(0, "0");
  private static final Ref<Fellow.Message> FELLOW = Fellow.at(0, 1);

  private final Follower shard = resumed();

  @ParameterizedTest
  @ValueSource(longs = {3, 7})
  void itAsksForTheSealsOfItsLastAndNextPeriod(long below) {
    askForSeal(below);
  }

  @Test
  void butForNoOther() {
    assertThatThrownBy(() -> askForSeal(8)).isInstanceOf(Unexplained.class);
  }

  @Test
  void itIsClearOnlyFromItsLastSplitOn() {
    var canvass = new Fellow.Canvass(9, OWN.last(), FELLOW);
    shard.follow(new Entry(0, REPLICA, Kind.TOOK, REPLICA.as(Fellow.SHARD), canvass, 20));
    send(new Fellow.Clear(OWN, 2, 9));
  }

  private void askForSeal(long below) {
    send(new Fellow.Seal(below, OTHER_SLOT, REPLICA.as(Fellow.SHARD)));
  }

  private void send(Fellow.Message message) {
    shard.follow(new Entry(1, REPLICA, Kind.SENT, FELLOW, message, 20));
    shard.finish();
  }

  private static Follower resumed() {
    var model = new ShardModel(MAP, 0, new ShardModel.Aging(1, 2, true), Shelves.IN_MEMORY);
    var guide = new ShardGuide(Shelves.IN_MEMORY);
    var rows = new ShardRows(0, OWN, Judge.first(1), model, Shelves.IN_MEMORY);
    rows.add(new Disk.Row(Bytes.of("marks"), new Stored.Watermarks(0, 5, 9)));
    rows.add(new Disk.Row(Bytes.of("progress"), new Stored.ForgettingProgress(0, 7, 3, 0)));
    rows.add(new Disk.Row(Bytes.of("thinned"), new Stored.Thinned(List.of(), 0, 2)));
    rows.finish(guide);
    return new Guided<>("shard", ShardGuide.BOUNDARY, model, guide);
  }
}
