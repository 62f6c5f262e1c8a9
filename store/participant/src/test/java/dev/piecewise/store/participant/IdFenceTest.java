package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of two shards, the first has the ids and {@code b}, and the second has {@code a}. */
class IdFenceTest {
  private static final ParticipantSettings SETTINGS =
      ParticipantSettings.production(Duration.ofHours(1));
  private static final Vote UNCERTAIN = new Vote.Known(RecordedOutcome.uncertain());
  private static final Ref<?> FIRST = Shard.at(0, 0);
  private static final IdFence DOUBTS_OLD = new IdFence(true, List.of());

  private final SimulatedStore store = new SimulatedStore(2, Map.of(), SETTINGS);

  @BeforeEach
  void elect() {
    pass(1);
  }

  /** B242. The attempt's other part may have committed before the upgrade, without a history. */
  @Test
  void aCommitThatWasInDoubtAtTheUpgradeIsUncertainAndALaterOneIsNot() {
    store.transact(
        List.of(claim("{b}held"), Subtransaction.of(new Op.Add(Bytes.of("a"), 1))), _ -> {});
    store.simulation.runFor(Duration.ofMillis(15));
    var old = new TreeMap<>(rows());
    assertThat(old.values())
        .anyMatch(ShardRow.Prepared.class::isInstance)
        .noneMatch(ShardRow.OutcomeRecord.class::isInstance);
    var marks = (ShardRow.Watermarks) old.get(RowKeys.WATERMARKS);
    old.put(RowKeys.WATERMARKS, new ShardRow.Watermarks(0, 0, marks.votedBelow(), false));
    restartOn(old);
    assertThat(send("{b}held")).isEqualTo(committed("{b}held"));
    assertThat(send("{b}later")).isInstanceOf(Vote.Yes.class);

    order(new Reconciliation.RaiseFence(1, DOUBTS_OLD));

    assertThat(send("{b}held")).isEqualTo(UNCERTAIN);
    assertThat(send("{b}later")).isEqualTo(committed("{b}later"));
    assertThat(send("{b}new")).isInstanceOf(Vote.Yes.class);
  }

  @Test
  void aTableThatTheFirstReleaseRestoredHasAGapThoughItNeverVoted() {
    restartOn(
        Map.of(
            RowKeys.GENERATION,
            new ShardRow.Generation(
                0, 0, Optional.empty(), Optional.empty(), List.of(), false, 0)));

    assertThat(((ShardRow.Generation) rows().get(RowKeys.GENERATION)).gap()).isPresent();
  }

  @Test
  void aRestoredDeclineIsWhole() {
    var restored = new TreeMap<Bytes, Object>();
    var declined = new RecordedOutcome(Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, 0);
    BulkLoadRows.ofId(Bytes.of("{b}declined"), declined, restored::put);
    BulkLoadRows.ofId(Bytes.of("{b}paid"), outcomeOf("{b}paid"), restored::put);
    restartOn(restored);

    order(new Reconciliation.RaiseFence(1, DOUBTS_OLD));

    assertThat(send("{b}paid")).isEqualTo(UNCERTAIN);
    assertThat(send("{b}declined")).isEqualTo(new Vote.Known(declined));
  }

  @Test
  void closedSlotsTakeOnlyIdsThatAreDatedLateEnough() {
    long bound = outside().clockMillis() + 60_000;
    var slot = new SlotRange(Slots.of(Bytes.of("b")), Slots.of(Bytes.of("b")));

    order(new Reconciliation.RaiseFence(1, closing(slot, bound)));

    assertThat(List.of(send("{b}undated"), send(dated(bound - 1)))).containsOnly(UNCERTAIN);
    assertThat(List.of(send("{f}beside"), send(dated(bound)))).allMatch(Vote.Yes.class::isInstance);
  }

  @Test
  void aReplicaKeepsTheOrderUntilItLeadsAndObeysItOnce() {
    outside().send(FIRST.as(Table.CLIENT), new Table.BecameFollower(Table.NO_LEADER));
    pass(1);
    order(new Reconciliation.RaiseFence(1, closing(SlotRange.ALL, 0)));
    restartOn(Map.of());
    assertThat(send("{b}told")).isEqualTo(UNCERTAIN);

    order(new Reconciliation.Reopen());
    restartOn(rows());

    assertThat(send("{b}told")).isEqualTo(UNCERTAIN);
    assertThat(send("{b}new")).isInstanceOf(Vote.Yes.class);
  }

  @Test
  void aChildInheritsTheFence() {
    order(new Reconciliation.RaiseFence(1, closing(SlotRange.ALL, 0)));

    store.split(Slots.of(Bytes.of("b")));
    pass(1);

    assertThat(send("{b}new")).isEqualTo(UNCERTAIN);
    assertThat(store.tables.getLast().rows).containsKey(RowKeys.id(Bytes.of("{b}new")));
  }

  /** B388. Such a table may have any key of a transaction without its id, or the reverse. */
  @Test
  void aShardThatKeepsAnUnfinishedCopyFencesItself() {
    assertThat(send("{b}copied")).isInstanceOf(Vote.Yes.class);
    var torn = new TreeMap<>(rows());
    torn.put(Table.TORN, new ShardRow.IndexEntry());
    String missed = dated(outside().clockMillis() + 3_600_000);

    restartOn(torn);

    assertThat(List.of(send("{b}copied"), send("{b}missed"), send(missed))).containsOnly(UNCERTAIN);
    order(new Reconciliation.Reopen());
    assertThat(send("{b}new")).isInstanceOf(Vote.Yes.class);
    assertThat(send("{b}new")).isEqualTo(committed("{b}new"));
  }

  /** B2076. A later recovery must know it, to fence a shard that has lost an id of that time. */
  @Test
  void thatItsHistoryLacksRowsOutlivesTheReopeningAndASplit() {
    assertThat(send("{b}copied")).isInstanceOf(Vote.Yes.class);
    var torn = new TreeMap<>(rows());
    torn.put(Table.TORN, new ShardRow.IndexEntry());
    long latest = outside().clockMillis() + 3_600_000;
    restartOn(torn);
    restartOn(rows());

    order(new Reconciliation.Reopen());
    store.split(Slots.of(Bytes.of("b")));
    pass(1);

    assertThat(List.of(rows(), store.tables.getLast().rows))
        .map(it -> (ShardRow.Generation) it.get(RowKeys.GENERATION))
        .allMatch(it -> it.copiedDeadlinesBelowMillis() > latest);
  }

  private static IdFence closing(SlotRange slots, long deadlinesBelowMillis) {
    return IdFence.closing(List.of(new IdFence.Closed(slots, deadlinesBelowMillis)));
  }

  private void order(Reconciliation.Order order) {
    outside().send(Reconciliation.at(0, 0), order);
    pass(1);
  }

  private Map<Bytes, Object> rows() {
    return store.tables.getFirst().rows;
  }

  private void restartOn(Map<Bytes, Object> rows) {
    outside().send(FIRST.as(Table.CLIENT), new Table.BecameFollower(Table.NO_LEADER));
    pass(1);
    int follower = Simulation.FIRST_FOLLOWER;
    var founding =
        ShardMap.even(
            List.of(List.of(0, follower, follower + 1), List.of(1, follower, follower + 1)));
    store.simulation.add(new Participant(founding, 0, SETTINGS), FIRST, Participant.INTERFACES);
    store.tables.set(0, new SteadyTable(rows));
    store.simulation.add(store.tables.getFirst(), FIRST.as(Table.REPLICA), List.of(Table.REPLICA));
    pass(2);
  }

  private Vote send(String id) {
    var votes = new ArrayList<Vote>();
    store.transact(List.of(claim(id)), votes::addAll);
    pass(1);
    return votes.getFirst();
  }

  private static Subtransaction claim(String id) {
    return new Subtransaction(
        Optional.of(new Subtransaction.IdClaim(Bytes.of(id), outcomeOf(id))), List.of());
  }

  private static RecordedOutcome outcomeOf(String id) {
    return new RecordedOutcome(
        Bytes.EMPTY, TransactionIds.deadlineOf(Bytes.of(id)), RecordedOutcome.COMMITTED);
  }

  private static Vote committed(String id) {
    return new Vote.Known(outcomeOf(id));
  }

  private static String dated(long deadlineMillis) {
    return TransactionIds.dated("{b}", deadlineMillis).utf8();
  }

  private void pass(int seconds) {
    store.simulation.runFor(Duration.ofSeconds(seconds));
  }

  private Context outside() {
    return store.simulation.contextOf(SimulatedStore.SELF);
  }
}
