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
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Result;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.Stored;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard tells a coordinator that a vote is forgotten, though no other shard has settled. */
class ThinningRecordingTest {
  private static final ShardMap MAP = ShardMap.even(List.of(List.of(0, 1, 2), List.of(0, 1, 2)));
  private static final Span OTHERS = MAP.ranges().getLast().slots();
  private static final Ref<?> REPLICA = Shard.REPLICA.at(0, "0");
  private static final Ref<Shard.Reply> CLIENT = Shard.CLIENT.at(0);
  private static final Attempt ATTEMPT = new Attempt(1, 0, 0);
  private static final Part PART = Part.of(new Op.Set(Bytes.of("b"), Bytes.of("1")));
  private static final List<Integer> ACROSS = List.of(PART.slot(), OTHERS.last());
  private static final Vote YES = new Vote.Yes(List.of(new Result.Done()));

  private final ShardModel model =
      new ShardModel(MAP, 0, new ShardModel.Aging(1, 2, true), Shelves.IN_MEMORY);
  private final ShardGuide guide = new ShardGuide(Shelves.IN_MEMORY);
  private final Follower shard = new Guided<>("shard", ShardGuide.BOUNDARY, model, guide);
  private long stamp;

  @Test
  void aVoteThatAnotherShardMayNeedMustBeKept() {
    commit(ACROSS);
    log(thinned(2, List.of()));
    assertMustNotBeForgotten(ACROSS);
  }

  @Test
  void itMayGoOnceThatShardIsClear() {
    commit(ACROSS);
    add(REPLICA, Kind.TOOK, REPLICA.as(Fellow.SHARD), new Fellow.Clear(OTHERS, 0, 2));
    log(thinned(2, List.of()));
    tellForgotten(ACROSS);
  }

  @Test
  void aVoteThatNoOtherShardNeedsMayGo() {
    commit(List.of(PART.slot()));
    log(thinned(2, List.of(OTHERS)));
    tellForgotten(List.of(PART.slot()));
  }

  @Test
  void butNotBeforeTheShardHasThinnedThatFar() {
    commit(List.of(PART.slot()));
    log(thinned(1, List.of(OTHERS)));
    assertMustNotBeForgotten(List.of(PART.slot()));
  }

  @Test
  void aVoteThatWasNeverCastLooksLikeOneThatWasThinned() {
    log(thinned(2, List.of(OTHERS)));
    tellForgotten(ACROSS);
  }

  @Test
  void butNotInAShardThatHasThinnedNothing() {
    assertMustNotBeForgotten(ACROSS);
  }

  @Test
  void theOtherShardMayHaveBeenClearBeforeTheRecordingBegan() {
    beginWithAVoteAnd(thinned(2, List.of()));
    tellForgotten(ACROSS);
  }

  @Test
  void ifItWasNotAnEarlierVoteMustBeKeptToo() {
    beginWithAVoteAnd(thinned(2, List.of(OTHERS)));
    assertMustNotBeForgotten(ACROSS);
  }

  private static Disk.Put thinned(long below, List<Span> kept) {
    var stretch = new Stored.Stretch(0, below, kept);
    return new Disk.Put(Bytes.of("thinned"), new Stored.Thinned(List.of(stretch), 0, 0));
  }

  private void beginWithAVoteAnd(Disk.Put thinned) {
    Span slots = MAP.ranges().getFirst().slots();
    var rows = new ShardRows(0, slots, Judge.first(1), model, Shelves.IN_MEMORY);
    rows.add(new Disk.Row(Bytes.of("marks"), new Stored.Watermarks(0, 2, 2)));
    rows.add(new Disk.Row(RowKeys.vote(ATTEMPT), new Stored.Cast(YES, ACROSS)));
    rows.add(new Disk.Row(thinned.key(), thinned.value()));
    rows.finish(guide);
  }

  private void log(Disk.Put row) {
    add(Log.REPLICA.at(0, "0"), Kind.SENT, Log.CLIENT.at(0, "0"), new Committed(0, List.of(row)));
  }

  private void assertMustNotBeForgotten(List<Integer> slots) {
    assertThatThrownBy(() -> tellForgotten(slots)).isInstanceOf(Unexplained.class);
  }

  private void commit(List<Integer> slots) {
    prepare(slots);
    if (slots.size() == 1) {
      add(REPLICA, Kind.NOTED, REPLICA, ATTEMPT);
    }
    log(new Disk.Put(RowKeys.vote(ATTEMPT), new Stored.Cast(YES, slots)));
    add(REPLICA, Kind.SENT, CLIENT, new Shard.Voted(ATTEMPT, PART.slot(), YES));
    add(REPLICA, Kind.TOOK, REPLICA, new Shard.Decide(ATTEMPT, true));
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
        new Shard.Prepare(ATTEMPT, new Age(0, 0), slots, PART, CLIENT));
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    shard.follow(new Entry(stamp++, machine, kind, to, message, 20));
  }
}
