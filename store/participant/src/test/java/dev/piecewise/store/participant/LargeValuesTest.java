package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Failure;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Result;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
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
      new SimulatedStore(1, Map.of(), Settings.production(Duration.ofHours(1)));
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
        .isEqualTo(new Vote.Declined(0, Failure.NOT_AN_INTEGER));
    assertThat(store.run(onEach(KEYS, Op.Delete::new))).isEqualTo(counts(1));
    assertThat(table.bytesRead).isLessThan(MEBIBYTE);
    assertThat(table.rows.keySet()).noneMatch(row -> table.rows.get(row) instanceof Stored.Body);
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
        .isEqualTo(new Vote.Declined(16, Failure.TOO_LONG));
    assertThat(store.run(onEach(KEYS, Op.Get::new)))
        .isEqualTo(new Vote.Declined(8, Failure.TOO_LONG));
    assertThat(store.run(onEach(KEYS, key -> new Op.IfEquals(key, Bytes.EMPTY))))
        .isEqualTo(new Vote.Declined(0, Failure.CONDITION));
    assertThat(table.mostBytesInAnswer).isLessThan(Judge.MAX_EXAMINED_BYTES);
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
      var attempt = new Attempt(1_000, 1, number);
      Part part = Part.of(new Op.Get(KEYS.get(number)));
      List<Integer> slots = List.of(part.slot(), (part.slot() + 1) % Slots.COUNT);
      coordinator.send(
          Shard.at(0, 0),
          new Shard.Prepare(attempt, new Age(0, 0), slots, part, SimulatedStore.SELF));
      store.simulation.after(
          1_000, () -> coordinator.send(Shard.at(0, 0), new Shard.Decide(attempt, false)));
    }
    store.simulation.runFor(Duration.ofMillis(100));
    assertThat(table.bytesRead).isLessThan(30 * MEBIBYTE);
  }

  @Test
  void aLargeReadAcrossShardsIsAnsweredWholeButNotLogged() {
    var two = new SimulatedStore(2, Map.of(), Settings.production(Duration.ofHours(1)));
    List<Bytes> keys = KEYS.subList(0, 8);
    keys.forEach(key -> two.run(new Op.Set(key, LARGE)));
    var votes = new ArrayList<Vote>();
    two.transact(two.cut(Optional.empty(), onEach(keys, Op.Get::new).ops()), votes::addAll);
    two.simulation.runFor(Duration.ofMillis(100));

    assertThat(votes).hasSize(2);
    assertThat(votes.stream().mapToInt(Vote::resultBytes).sum()).isEqualTo(8 * LARGE.length());
    assertThat(two.tables.stream().flatMap(it -> it.rows.values().stream()))
        .noneMatch(row -> row instanceof Stored.Cast cast && cast.vote().showsValues());
  }

  private static Part onEach(List<Bytes> keys, Function<Bytes, Op> op) {
    return new Part(Optional.empty(), keys.stream().map(op).toList());
  }

  private static Vote counts(long each) {
    return new Vote.Yes(Collections.<Result>nCopies(KEYS.size(), new Result.Count(each)));
  }
}
