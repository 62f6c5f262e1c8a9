package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How many bytes a leader takes from its table, which the checker does not count. */
class LargeValuesTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final Bytes LARGE = Bytes.wrap(new byte[MEBIBYTE - 100]);
  private static final List<Bytes> KEYS =
      IntStream.range(0, 700).mapToObj(number -> Bytes.of("key" + number)).toList();

  private final SimulatedStore store =
      new SimulatedStore(1, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
  private final SteadyTable table = store.tables.getFirst();

  @BeforeEach
  void fill() {
    KEYS.forEach(key -> store.run(new Op.Set(key, LARGE)));
  }

  @Test
  void whatNeedsNoBytesOfAValueLoadsNone() {
    assertThat(store.run(onEach(KEYS, Op.Exists::new))).isEqualTo(counts(1));
    assertThat(store.run(onEach(KEYS, Op.Length::new))).isEqualTo(counts(LARGE.length()));
    assertThat(store.run(onEach(KEYS, key -> new Op.Add(key, 1))))
        .isEqualTo(new Vote.Declined(0, OpFailure.NOT_AN_INTEGER));
    assertThat(store.run(onEach(KEYS, Op.Delete::new))).isEqualTo(counts(1));
    assertThat(table.bytesRead).isLessThan(MEBIBYTE);
    assertThat(table.rows.keySet())
        .noneMatch(row -> table.rows.get(row) instanceof ShardRow.LargeValue);
  }

  @Test
  void scansLoadNoLargeValue() {
    IntStream.range(0, 12).forEach(_ -> store.beginScan(0, 1_000));
    store.simulation.runFor(Duration.ofMillis(100));
    assertThat(store.otherReplies).filteredOn(Shard.Keys.class::isInstance).hasSize(12);
    assertThat(table.bytesRead).isLessThan(MEBIBYTE);
  }

  @Test
  void aPartThatExaminesTooMuchIsDeclinedBeforeItsValuesAreLoaded() {
    assertThat(store.run(onEach(KEYS, key -> new Op.Append(key, Bytes.of("x")))))
        .isEqualTo(new Vote.Declined(16, OpFailure.TOO_LONG));
    assertThat(store.run(onEach(KEYS, Op.Get::new)))
        .isEqualTo(new Vote.Declined(8, OpFailure.TOO_LONG));
    assertThat(store.run(onEach(KEYS, key -> new Op.IfEquals(key, Bytes.EMPTY))))
        .isEqualTo(new Vote.Declined(0, OpFailure.CONDITION));
    assertThat(table.mostBytesInAnswer).isLessThan(VoteEvaluator.MAX_EXAMINED_BYTES);
  }

  @Test
  void aCrowdOfLargeReadsIsServedAFewAtATimeWhileSmallOnesPass() {
    var answers = new ArrayList<Vote>();
    for (int first = 0; first < 600; first++) {
      store.read(onEach(KEYS.subList(first, first + 8), Op.Get::new), answers::addAll);
    }
    assertThat(store.run(new Op.Add(Bytes.of("small"), 1))).isInstanceOf(Vote.Yes.class);
    assertThat(answers.size()).isLessThan(100);

    store.simulation.runFor(Duration.ofSeconds(1));
    assertThat(answers.stream().filter(Vote.Yes.class::isInstance).count()).isEqualTo(600);
    assertThat(table.mostBytesInAnswer).isLessThan(9 * MEBIBYTE);
  }

  @Test
  void aBacklogOfLargeReadsIsRefusedWithinSecondsAndKeepsNobodyOut() {
    var answers = new ArrayList<Vote>();
    for (int count = 0; count < 6_000; count++) {
      store.read(onEach(KEYS.subList(count % 600, count % 600 + 8), Op.Get::new), answers::addAll);
    }
    store.simulation.runFor(Duration.ofMillis(2_100));
    assertThat(answers.size()).isEqualTo(6_000);
    assertThat(store.run(new Op.Get(KEYS.getFirst())).showsValues()).isTrue();
  }

  @Test
  void nothingIsFetchedForAnAttemptThatWasCalledOff() {
    Context coordinator = store.simulation.contextOf(SimulatedStore.SELF);
    for (int number = 0; number < 100; number++) {
      var attemptId = new AttemptId(1_000, 1, number);
      Subtransaction subtransaction = Subtransaction.of(new Op.Get(KEYS.get(number)));
      List<Integer> slots =
          List.of(subtransaction.slot(), (subtransaction.slot() + 1) % Slots.COUNT);
      coordinator.send(
          Shard.at(0, 0),
          new Shard.Prepare(
              attemptId, new TransactionAge(0, 0), slots, subtransaction, SimulatedStore.SELF));
      store.simulation.after(
          1_000,
          () -> coordinator.send(Shard.at(0, 0), new Shard.Decide(attemptId, false, List.of())));
    }
    store.simulation.runFor(Duration.ofMillis(100));
    assertThat(table.bytesRead).isLessThan(30 * MEBIBYTE);
  }

  @Test
  void aLargeReadAcrossShardsIsAnsweredWholeButNotLogged() {
    var two = new SimulatedStore(2, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
    List<Bytes> keys = KEYS.subList(0, 8);
    keys.forEach(key -> two.run(new Op.Set(key, LARGE)));
    var votes = new ArrayList<Vote>();
    two.transact(two.cut(Optional.empty(), onEach(keys, Op.Get::new).ops()), votes::addAll);
    two.simulation.runFor(Duration.ofMillis(100));

    assertThat(votes).hasSize(2);
    assertThat(votes.stream().mapToInt(Vote::resultBytes).sum()).isEqualTo(8 * LARGE.length());
    assertThat(two.tables.stream().flatMap(it -> it.rows.values().stream()))
        .noneMatch(
            row ->
                row instanceof ShardRow.VoteRecord voteRecord && voteRecord.vote().showsValues());
  }

  private static Subtransaction onEach(List<Bytes> keys, Function<Bytes, Op> op) {
    return new Subtransaction(Optional.empty(), keys.stream().map(op).toList());
  }

  private static Vote counts(long each) {
    return new Vote.Yes(Collections.<OpResult>nCopies(KEYS.size(), new OpResult.Count(each)));
  }
}
