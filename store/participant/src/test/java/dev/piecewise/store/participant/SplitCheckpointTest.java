package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split whose copy takes seconds, while no leader lasts for one. The time is virtual. */
class SplitCheckpointTest {
  private static final SlotRange UPPER = SlotRange.ALL.from(Slots.COUNT / 2);
  private static final int KEYS = 1_500;
  private static final Bytes VALUE = Bytes.wrap(new byte[1_000]);

  private final SimulatedStore store = new SimulatedStore(1, opening(), withSmallPages());
  private final SteadyTable parent = store.tables.getFirst();
  private SplittableRandom random = new SplittableRandom(0);

  /**
   * The rows that go with the upper slots when the parent gave them up, and when the child got
   * them.
   */
  private Map<Bytes, Object> given;

  private Map<Bytes, Object> inherited;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aSplitEndsThoughEveryLeaderFailsSoonerThanItsCopyTakes(int seed) {
    random = new SplittableRandom(seed);
    store.split(UPPER.first());
    finishUnderElections();

    assertThat(store.simulation.marked("kept an earlier copy")).isGreaterThan(3);
    assertThat(store.simulation.marked("dropped an earlier copy")).isOne();
  }

  /** The child has seen writes that the parent has lost, with their marks. */
  @Test
  void aParentThatWentBackInTimeCopiesAnew() {
    copyUnderASecondLeader();
    var backup = new TreeMap<>(parent.rows);
    work(200);
    replaceRows(0, backup);
    finishUnderElections();

    assertThat(store.simulation.marked("restarted a copy")).isOne();
  }

  @Test
  void aChildThatWentBackInTimeIsCopiedToAnew() {
    copyUnderASecondLeader();
    var backup = new TreeMap<>(child().rows);
    work(200);
    replaceRows(1, backup);
    finishUnderElections();

    assertThat(store.simulation.marked("restarted a copy")).isOne();
  }

  /** The label of its last chunk is later than some of its other rows. */
  @Test
  void aTornChildIsCopiedToAnew() {
    copyUnderASecondLeader();
    var torn = new TreeMap<>(child().rows);
    torn.pollFirstEntry();
    torn.put(Table.TORN, true);
    replaceRows(1, torn);
    finishUnderElections();

    assertThat(store.simulation.marked("restarted a copy")).isOne();
  }

  /** They are deleted by a range, which leaves no mark. */
  @Test
  void votesThatAreForgottenBetweenTwoCopiesAreDeletedInTheChild() {
    copyUnderASecondLeader();
    while (child().rows.tailMap(RowKeys.votesFrom(0)).size() < 300) {
      work(1);
    }
    elect(0);
    store.simulation.runFor(Duration.ofSeconds(10));
    assertThat(parent.votes()).isEmpty();
    finishUnderElections();

    assertThat(store.simulation.marked("dropped an earlier copy")).isOne();
  }

  @Test
  void aSplitThatIsCalledOffLeavesNoBookmark() {
    copyUnderASecondLeader();
    elect(0);
    work(100);
    assertThat(parent.rows.values()).anyMatch(ShardRow.DirtyMarker.class::isInstance);
    store.callSplitOff();
    work(100);

    assertNoBookmark();
  }

  /** A topology that has gone back to the founding would erase a child that may get the slots. */
  @Test
  void aCopyIsNotCalledOffUnderTheEpochOfItsFounding() {
    store.split(UPPER.first());
    work(100);
    store.callOff(0, 1, 1);
    work(100);

    assertThat(store.reports).noneMatch(Resharding.SplitCancelled.class::isInstance);
  }

  @Test
  void aResumedCopyIsNotGivenUpForOneSlowCommitOfTheChild() {
    copyUnderASecondLeader();
    elect(0);
    work(300);
    store.repeatSplit();
    while (!(parent.rows.get(RowKeys.COPY_PROGRESS) instanceof ShardRow.CopyProgress progress
        && progress.next().equals(RowKeys.MARKS.from()))) {
      assertThat(given == null).as("the copy is under way").isTrue();
      work(1);
    }
    child().pauseMicros = 150_000;
    work(200);

    assertThat(store.simulation.marked("gave up a copy")).isZero();
  }

  private void copyUnderASecondLeader() {
    store.split(UPPER.first());
    work(100);
    elect(0);
    store.repeatSplit();
    work(300);
  }

  /** Each leader serves for a while before it hears of the split. */
  private void finishUnderElections() {
    for (int leadership = 0; leadership < 40 && inherited == null; leadership++) {
      elect(0);
      work(random.nextInt(30));
      store.repeatSplit();
      work(random.nextInt(150));
      if (random.nextInt(8) == 0) {
        elect(1);
      }
      work(random.nextInt(150));
    }
    assertThat(inherited != null).as("the child has its slots").isTrue();
    assertThat(inherited.equals(given)).as("it has exactly the parent's rows").isTrue();
    store.repeatSplit();
    store.simulation.runFor(Duration.ofSeconds(1));
    assertThat(store.reports).isNotEmpty().allMatch(Resharding.SplitDone.class::isInstance);
    for (SteadyTable table : store.tables) {
      long keys =
          table.rows.values().stream()
              .filter(
                  row ->
                      row instanceof ShardRow.Data(VersionedValue versionedValue)
                          && versionedValue.isPresent())
              .count();
      assertThat(table.rows.get(RowKeys.KEY_COUNT)).isEqualTo(new ShardRow.KeyCount(keys, 0));
    }
    assertNoBookmark();
  }

  /** A later write to a row would hide that an earlier one was missed, so this is asked often. */
  private void assertBookmarkIsTrue() {
    if (parent.rows.get(RowKeys.COPY_PROGRESS) instanceof ShardRow.CopyProgress progress
        && child().rows.get(RowKeys.INHERITANCE) instanceof ShardRow.LastReceivedChunk(var taken)
        && progress.labels().contains(taken)
        && !child().rows.containsKey(Table.TORN)) {
      assertThat(
              unmarkedRows(child(), progress.next()).equals(unmarkedRows(parent, progress.next())))
          .as("the child has each unmarked row before the bookmark")
          .isTrue();
    }
  }

  private Map<Bytes, Object> unmarkedRows(SteadyTable table, Bytes end) {
    Map<Bytes, Object> rows = upperRows(table);
    if (parent.rows.get(RowKeys.WATERMARKS) instanceof ShardRow.Watermarks marks) {
      var forgotten =
          new RowKeys.Range(RowKeys.votesFrom(0), RowKeys.votesFrom(marks.forgottenBelow()));
      rows.keySet().removeIf(forgotten::contains);
    }
    rows.keySet()
        .removeIf(row -> row.compareTo(end) >= 0 || parent.rows.containsKey(RowKeys.markOf(row)));
    return rows;
  }

  private void assertNoBookmark() {
    assertThat(parent.rows.containsKey(RowKeys.COPY_PROGRESS)).isFalse();
    assertThat(parent.rows.subMap(RowKeys.MARKS.from(), RowKeys.MARKS.to())).isEmpty();
  }

  /** Keys come and go, and get values that have rows of their own and values that do not. */
  private void work(int millis) {
    for (int milli = 0; milli < millis; milli++) {
      Bytes key = key(random.nextInt(random.nextBoolean() ? 40 : 2 * KEYS));
      Op op =
          random.nextInt(4) == 0
              ? new Op.Delete(key)
              : new Op.Set(key, Bytes.of("x".repeat(random.nextInt(2_000))));
      // A vote on a lower slot could follow the hand-over in the same write, and is not copied.
      if (UPPER.contains(Slots.of(key))) {
        store.transact(List.of(Subtransaction.of(op)), _ -> {});
      }
      store.simulation.runFor(Duration.ofMillis(1));
      assertBookmarkIsTrue();
      if (given == null && parent.rows.containsKey(RowKeys.FINAL_CHUNK)) {
        given = upperRows(parent);
      }
      if (inherited == null && child().rows.containsKey(RowKeys.OWNERSHIP)) {
        inherited = upperRows(child());
      }
    }
  }

  private void replaceRows(int shard, Map<Bytes, Object> rows) {
    assertThat(given == null).as("the copy is under way").isTrue();
    store.tables.get(shard).rows.clear();
    store.tables.get(shard).rows.putAll(rows);
    elect(shard);
  }

  private void elect(int shard) {
    var table = Table.REPLICA.at(shard, Integer.toString(shard));
    store.tables.get(shard).beginNextLeadership(store.simulation.contextOf(table));
  }

  private SteadyTable child() {
    return store.tables.getLast();
  }

  private static Map<Bytes, Object> upperRows(SteadyTable table) {
    var rows = new HashMap<Bytes, Object>();
    RowKeys.inheritedWith(UPPER).forEach(it -> rows.putAll(table.rows.subMap(it.from(), it.to())));
    return rows;
  }

  private static ParticipantSettings withSmallPages() {
    ParticipantSettings usual = ParticipantSettings.production(Duration.ofHours(1));
    return new ParticipantSettings(
        usual.limits(),
        usual.patience(),
        new ParticipantSettings.Copying(
            1_024, 8 << 10, 1 << 20, 4, Duration.ZERO, Duration.ofMillis(50)),
        Duration.ofSeconds(1),
        usual.retention(),
        usual.upkeep());
  }

  private static Map<Bytes, VersionedValue> opening() {
    var cells = new HashMap<Bytes, VersionedValue>();
    IntStream.range(0, KEYS)
        .forEach(it -> cells.put(key(it), VersionedValue.ABSENT.holding(VALUE)));
    return cells;
  }

  private static Bytes key(int number) {
    return Bytes.of("key" + number);
  }
}
