package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.OrphanResolver.Basis;
import dev.piecewise.store.participant.OrphanResolver.Decision;
import dev.piecewise.store.participant.Reconciler.SlotRepair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the reconciler chooses, and which rows remain, after tables went back. Time is virtual. */
class ReconciliationTest {
  private static final ParticipantSettings SETTINGS =
      ParticipantSettings.production(Duration.ofHours(1));
  private static final Ref<Reconciliation.Input> RECONCILER = Reconciliation.RECONCILER.at(2_000);
  private static final SlotRange UPPER = SlotRange.ALL.from(Slots.COUNT / 2);

  /** One key on each of three shards. The last is also in the upper half of the slots. */
  private static final List<Bytes> KEYS = List.of(Bytes.of("b"), Bytes.of("c"), Bytes.of("a"));

  private static final Bytes UPPER_KEY = KEYS.getLast();

  private SimulatedStore store;
  private ShardMap founding;
  private ShardMap topology;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anAttemptWithoutEvidenceIsAbortedAsAGuessAndVotesAreForgottenAgain(int shard) {
    found(3, Map.of());
    Participant leader = transactAndRollBack(List.of(add(0), add(1), add(2)), shard).getFirst();
    store.run(new Op.Add(KEYS.get(1), 1));
    pass(60);
    assertThat(leader.status().orphaned()).isOne();
    assertThat(read(KEYS.get(shard))).isEqualTo(Vote.Refused.BUSY);

    assertThat(reconcile().decisions())
        .extracting(Decision::keys, Decision::basis)
        .containsExactly(tuple(List.of(KEYS.get(shard)), Basis.GUESS));
    assertThat(read(KEYS.get(shard))).isEqualTo(value(null));
    pass(60);
    assertThat(store.tables).allMatch(table -> table.votes().isEmpty());
    assertThat(reconcile().decisions()).isEmpty();
  }

  @Test
  void aGuessLeavesItsIdUncertain() {
    found(3, Map.of());
    transactAndRollBack(List.of(claim(), add(1), add(2)), 0);

    assertThat(reconcile().decisions()).extracting(Decision::basis).containsExactly(Basis.GUESS);
    assertThat(store.run(claim())).isEqualTo(new Vote.Known(RecordedOutcome.uncertain()));
  }

  /** The id's shard is empty again, the second holds the attempt, and the third has applied it. */
  @Test
  void aGuessMarksAnIdOnAnotherShardThoughTheOperatorStopsAtOnce() {
    found(3, Map.of());
    transactAndRollBack(List.of(claim(), add(1), add(2)), 1);
    // The empty shard's refusal would decide the attempt without a guess.
    store.simulation.cutLinks.add(Set.of(0, 1));
    rollBack(0, Map.of());
    Reconciler reconciler = addReconciler();

    for (int poll = 0; poll < 100 && reconciler.progress().decisions().isEmpty(); poll++) {
      outside().send(RECONCILER, new Reconciliation.Poll(topology));
      store.simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(reconciler.progress().decisions())
        .extracting(Decision::basis)
        .containsExactly(Basis.GUESS);
    assertThat(store.run(claim())).isEqualTo(new Vote.Known(RecordedOutcome.uncertain()));
  }

  @Test
  void aListedIdOutlivesARestartOfTheReplicaThatWasTold() {
    found(3, Map.of());
    outside().send(Shard.at(0, 0).as(Table.CLIENT), new Table.BecameFollower(Table.NO_LEADER));
    pass(1);
    outside()
        .send(Reconciliation.at(0, 0), new Reconciliation.MarkUncertain(List.of(KEYS.getFirst())));

    rollBack(0, Map.of());

    assertThat(store.run(claim())).isEqualTo(new Vote.Known(RecordedOutcome.uncertain()));
    assertThat(store.simulation.contextOf(Shard.at(0, 0)).disk().scan(Bytes.EMPTY, Table.END, 1))
        .isEmpty();
  }

  @Test
  void aReplicaThatComesToLeadRecordsAListedIdBeforeItServesIt() {
    found(3, Map.of());
    var participant = new Participant(founding, 0, SETTINGS);
    Ref<?> address = Shard.at(0, 0);
    outside().send(address.as(Table.CLIENT), new Table.BecameFollower(Table.NO_LEADER));
    pass(1);
    store.simulation.add(participant, address, Participant.INTERFACES);
    // The claimed id comes on a later page, long after the leader has begun to serve.
    var ids = new ArrayList<>(List.of(KEYS.getFirst()));
    IntStream.range(0, 20_000)
        .forEach(it -> ids.add(Bytes.of("!{" + KEYS.getFirst().utf8() + "}" + it)));
    participant.receive(new Reconciliation.MarkUncertain(ids), store.simulation.contextOf(address));
    store
        .tables
        .getFirst()
        .beginNextLeadership(store.simulation.contextOf(address.as(Table.REPLICA)));

    assertThat(store.run(claim())).isEqualTo(Vote.Refused.BUSY);
    pass(5);
    assertThat(store.run(claim())).isEqualTo(new Vote.Known(RecordedOutcome.uncertain()));
    assertThat(participant.status().permanentIds()).isEqualTo(ids.size());
  }

  @Test
  void anIdStaysUncertainThoughTheAttemptThatHeldItCommits() {
    found(3, Map.of());
    Participant leader = transactAndRollBack(List.of(claim(), add(1)), 0).getFirst();
    AttemptId held =
        ((ShardRow.Prepared) store.tables.getFirst().rows.get(RowKeys.undecided(0))).attempt();
    outside()
        .send(Reconciliation.at(0, 0), new Reconciliation.MarkUncertain(List.of(KEYS.getFirst())));
    pass(1);
    outside().send(Reconciliation.at(0, 0), new Reconciliation.ForceDecision(held, true));
    pass(1);

    assertThat(store.run(claim())).isEqualTo(new Vote.Known(RecordedOutcome.uncertain()));
    assertThat(leader.status().permanentIds()).isOne();
  }

  @Test
  void theOutcomeOfItsIdCommitsAnAttemptOnEveryShardThatHoldsIt() {
    found(3, Map.of());
    Bytes id = KEYS.getFirst();
    transactAndRollBack(List.of(claim(), add(1), add(2)), 1, 2);

    assertThat(reconcile().decisions())
        .extracting(Decision::id, Decision::shards, Decision::basis)
        .containsExactly(tuple(Optional.of(id), List.of(1, 2), Basis.OUTCOME_RECORD));
    assertThat(List.of(read(KEYS.get(1)), read(KEYS.get(2)))).containsOnly(value("1"));
  }

  @Test
  void aDeclinedVoteAbortsAnAttemptWithoutAGuess() {
    found(3, Map.of());
    transactAndRollBack(
        List.of(add(0), Subtransaction.of(new Op.Add(KEYS.get(1), -1, 0)), add(2)), 1, 2);

    assertThat(reconcile().decisions())
        .extracting(Decision::basis)
        .containsOnly(Basis.DECLINED_VOTE);
    assertThat(read(KEYS.get(2))).isEqualTo(value(null));
  }

  @Test
  void aStrayAnswerThatAnAttemptIsForgottenDecidesNothing() {
    found(3, Map.of());
    store.tables.get(1).pauseMicros = 100_000;
    store.transact(List.of(add(0), add(1)), _ -> {});
    store.simulation.runFor(Duration.ofMillis(15));
    AttemptId attemptId =
        ((ShardRow.Prepared) store.tables.getFirst().rows.get(RowKeys.undecided(0))).attempt();
    outside().send(PeerShard.at(0, 0), new PeerShard.Forgotten(attemptId, add(1).slot()));
    pass(1);

    assertThat(store.simulation.marked("found an orphaned attempt")).isOne();
    assertThat(List.of(read(KEYS.get(0)), read(KEYS.get(1)))).containsOnly(value("1"));
  }

  @Test
  void aParentThatIsEmptyAgainSendsAClientWithTheFoundingMapToItsChild() {
    splitAndOverwrite();
    rollBack(0, Map.of());

    assertThat(read(UPPER_KEY)).isEqualTo(value("new"));
    assertThat(reconcile().repairs())
        .containsExactly(new SlotRepair(UPPER, 1, Optional.of(0), false));
  }

  @Test
  void aParentThatWentBackDeletesItsStaleRowsAndLeavesTheChildsAlone() {
    rollBack(0, splitAndOverwrite());
    reconcile();

    assertThat(read(UPPER_KEY)).isEqualTo(value("new"));
    assertThat(count(store.tables.getFirst(), ShardRow.Data.class)).isZero();
    assertThat(census(0)).isZero();
  }

  @Test
  void aChildThatIsEmptyAgainGetsTheRowsOfAParentThatWentBackToo() {
    rollBack(0, splitAndOverwrite());
    rollBack(1, Map.of());

    assertThat(reconcile().repairs())
        .containsExactly(new SlotRepair(UPPER, 1, Optional.of(0), true));
    assertThat(read(UPPER_KEY)).isEqualTo(value("old"));
  }

  /** It fails with bugs/participant/recover-starves-a-split.patch. */
  @Test
  void aSplitIsRepeatedThoughRoundsComeFasterThanTheAnswerThatEndsIt() {
    rollBack(0, splitAndOverwrite());
    rollBack(1, Map.of());
    Reconciler reconciler = addReconciler();

    for (int poll = 0; poll < 20_000 && !reconciler.progress().done(); poll++) {
      outside().send(RECONCILER, new Reconciliation.Poll(topology));
      store.simulation.runFor(Duration.ofNanos(100_000));
    }

    assertThat(reconciler.progress().done()).isTrue();
    assertThat(read(UPPER_KEY)).isEqualTo(value("old"));
  }

  @Test
  void aSecondCopyForAnEmptyChildLeavesOutTheVotesOnTheParentsOwnParts() {
    rollBack(0, splitAndOverwrite());
    rollBack(1, Map.of());
    prepareLowerPart();

    reconcile();

    assertThat(read(KEYS.getFirst())).isEqualTo(value(null));
  }

  @Test
  void aSecondCopyLeavesThemOutOfItsPacksToo() {
    rollBack(0, splitAndOverwrite());
    rollBack(1, Map.of());
    AttemptId shared = prepareLowerPart();
    outside().send(Shard.at(0, 0), new Shard.Decide(shared, true, List.of()));

    reconcile();

    assertThat(count(store.tables.getFirst(), ShardRow.VotePack.class)).isOne();
    assertThat(count(store.tables.getLast(), ShardRow.VotePack.class)).isZero();
  }

  /** The child gets no undecided attempts then, and would refuse one that may have committed. */
  @Test
  void aCopyThatIsBegunAgainHasTheVotesOfUndecidedAttempts() {
    found(2, Map.of());
    store.simulation.cutLinks.addAll(Set.of(Set.of(1, 0), Set.of(1, 2), Set.of(1, 1_000)));
    store.transact(List.of(add(1), add(2)), _ -> {});
    pass(1);
    List<AttemptId> undecided = store.tables.getFirst().votes();
    store.split(add(1).slot());
    while (store.simulation.marked("gave slots up") == 0) {
      store.simulation.runFor(Duration.ofNanos(100_000));
    }
    store.simulation.cutLinks.add(Set.of(0, 2));
    rollBack(2, Map.of());

    store.simulation.cutLinks.remove(Set.of(0, 2));
    store.simulation.add((_, _) -> {}, RECONCILER, Reconciler.INTERFACES);
    outside().send(Reconciliation.at(0, 0), new Reconciliation.Inspect(1, 0, RECONCILER));
    pass(2);

    assertThat(store.simulation.marked("restarted a copy")).isOne();
    assertThat(store.tables.getLast().votes()).hasSize(1).isEqualTo(undecided);
  }

  /** The child is lost before it has acknowledged the last chunk, so the parent has its rows. */
  @Test
  void aCopyThatIsBegunAgainAfterTheHandOverLeavesThemOutToo() {
    found(1, Map.of(UPPER_KEY, VersionedValue.ABSENT.holding(Bytes.of("old"))));
    store.split(UPPER.first());
    while (store.simulation.marked("gave slots up") == 0) {
      store.simulation.runFor(Duration.ofNanos(100_000));
    }
    store.simulation.cutLinks.add(Set.of(0, 1));
    prepareLowerPart();
    rollBack(1, Map.of());

    store.simulation.cutLinks.clear();
    var inspect = new Reconciliation.Inspect(1, 0, RECONCILER);
    store.simulation.add((_, _) -> {}, RECONCILER, Reconciler.INTERFACES);
    outside().send(Reconciliation.at(0, 0), inspect);
    pass(2);

    assertThat(store.simulation.marked("restarted a copy")).isOne();
    assertThat(read(UPPER_KEY)).isEqualTo(value("old"));
    assertThat(read(KEYS.getFirst())).isEqualTo(value(null));
  }

  /** Its coordinator knows of a split that has been undone. */
  @Test
  void anAttemptWithTwoPartsOnOneShardIsRefused() {
    found(1, Map.of());

    prepareLowerPart();

    assertThat(read(KEYS.getFirst())).isEqualTo(value(null));
  }

  @Test
  void aChildKeepsWhatItHadOfTheCopyExceptAValueWithoutItsBody() {
    var cells = new HashMap<Bytes, VersionedValue>();
    VersionedValue small = VersionedValue.ABSENT.holding(Bytes.of("old"));
    IntStream.range(0, 1_000).forEach(it -> cells.put(Bytes.of("{a}" + it), small));
    found(1, cells);
    List<Bytes> large = List.of(Bytes.of("{a}whole"), Bytes.of("{a}torn"));
    large.forEach(key -> store.run(new Op.Set(key, Bytes.of("x".repeat(2_000)))));
    split();
    var partial = new TreeMap<>(store.tables.get(1).rows);
    partial.keySet().removeAll(List.of(RowKeys.OWNERSHIP, RowKeys.KEY_COUNT));
    partial.remove(RowKeys.bodyOf(RowKeys.data(large.getLast())));
    rollBack(1, partial);

    assertThat(reconcile().repairs())
        .containsExactly(new SlotRepair(UPPER, 1, Optional.empty(), true));
    assertThat(census(1)).isEqualTo(1_001);
    assertThat(read(large.getFirst())).isEqualTo(value("x".repeat(2_000)));
    assertThat(read(large.getLast())).isEqualTo(value(null));
  }

  /** The rows of keys were copied after the debit had committed, and the rest are from before. */
  @Test
  void aTornTableIsMendedBeforeItServes() {
    Bytes payer = KEYS.getFirst();
    found(3, Map.of(payer, VersionedValue.ABSENT.holding(Bytes.of("1"))));
    Bytes large = Bytes.of("{b}large");
    store.run(new Op.Set(large, Bytes.of("x".repeat(2_000))));
    store.transact(List.of(Subtransaction.of(new Op.Add(payer, -1, 0)), add(1)), _ -> {});
    store.simulation.runFor(Duration.ofMillis(15));
    var torn = new TreeMap<>(store.tables.getFirst().rows);
    assertThat(torn).containsKey(RowKeys.undecided(0));
    store.run(new Op.Set(large, Bytes.of("x".repeat(9_000))));
    pass(1);
    for (Bytes row : List.of(RowKeys.data(payer), RowKeys.bodyOf(RowKeys.data(large)))) {
      torn.put(row, store.tables.getFirst().rows.get(row));
    }
    torn.put(Table.TORN, true);

    rollBack(0, torn);

    assertThat(read(payer)).isEqualTo(value("0"));
    assertThat(read(large)).isEqualTo(value(null));
    assertThat(census(0)).isOne();
    assertThat(store.tables.getFirst().rows).doesNotContainKey(Table.TORN);
    assertThat(store.tables.getFirst().votes())
        .contains(((ShardRow.Prepared) torn.get(RowKeys.undecided(0))).attempt());
  }

  @Test
  void aWatchFromBeforeALossSeesTheWriteThatTakesItsVersion() {
    found(1, Map.of());
    var before = new TreeMap<>(store.tables.getFirst().rows);
    store.run(new Op.Add(UPPER_KEY, 1));
    Op watch = watch(UPPER_KEY);

    rollBack(0, before);
    beginLeadership(77);
    store.run(new Op.Add(UPPER_KEY, 5_000));
    pass(1);

    assertThat(ask(watch)).isEqualTo(Vote.Refused.BUSY);
  }

  @Test
  void afterALossOnlyAWatchWhoseKeyWasTouchedIsDeclined() {
    found(1, Map.of(UPPER_KEY, VersionedValue.ABSENT.holding(Bytes.of("1"))));
    Op earlier = watch(UPPER_KEY);
    beginLeadership(77);
    assertThat(ask(earlier)).isEqualTo(Vote.Refused.BUSY);

    Op later = watch(UPPER_KEY);
    store.run(new Op.Add(UPPER_KEY, 1));
    assertThat(ask(later)).isInstanceOf(Vote.Declined.class);
  }

  @Test
  void aWatchFromAfterALossOutlivesTheLogsMemoryOfItAndASplit() {
    found(1, Map.of(UPPER_KEY, VersionedValue.ABSENT.holding(Bytes.of("1"))));
    beginLeadership(77);
    Op watch = watch(UPPER_KEY);

    beginLeadership(0);
    assertThat(ask(watch)).isInstanceOf(Vote.Yes.class);
    split();
    assertThat(ask(watch)).isInstanceOf(Vote.Yes.class);
  }

  @Test
  void aWatchOnAChildOutlivesTheLeaderThatHadReadTheLossOfAnEarlierCopy() {
    splitOverAnEarlierCopyWith(RowKeys.LAST_LOSS, new ShardRow.LastLoss(77, 0));
    Op watch = watch(UPPER_KEY);

    store.tables.get(1).beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(1, "1")));
    pass(1);

    assertThat(ask(watch)).isInstanceOf(Vote.Yes.class);
  }

  @Test
  void aChildDoesNotTakeVotesForDeletedThatOnlyAnEarlierCopyHadDeleted() {
    var everything = new ShardRow.CollectedRange(0, Long.MAX_VALUE, List.of());
    splitOverAnEarlierCopyWith(
        RowKeys.PARTIAL_GC, new ShardRow.PartialGcProgress(List.of(everything), 0, 0));
    var unseen = new AttemptId(1_000, 7, 7);

    outside().send(PeerShard.at(1, 1), new PeerShard.Seal(1_001, UPPER.last(), PeerShard.at(0, 0)));
    pass(1);
    outside().send(Shard.at(1, 1), new Shard.Withdraw(unseen, UPPER.last(), SimulatedStore.SELF));
    pass(1);

    assertThat(store.otherReplies)
        .contains(new Shard.Sealed(1_001))
        .noneMatch(Shard.Forgotten.class::isInstance);
  }

  private void splitOverAnEarlierCopyWith(Bytes row, ShardRow value) {
    found(1, Map.of(UPPER_KEY, VersionedValue.ABSENT.holding(Bytes.of("1"))));
    store.split(UPPER.first());
    Map<Bytes, Object> rows = store.tables.get(1).rows;
    rows.put(row, value);
    rows.put(
        RowKeys.INHERITANCE, new ShardRow.LastReceivedChunk(new SplitTransfer.ChunkId(0, 1, 9, 0)));
    pass(1);
    assertThat(store.simulation.marked("dropped an earlier copy")).isOne();
    assertThat(rows).containsKey(RowKeys.OWNERSHIP).doesNotContainKey(row);
  }

  @Test
  void aLossThatAnOperatorNamesEndsWatchesForGood() {
    found(1, Map.of(UPPER_KEY, VersionedValue.ABSENT.holding(Bytes.of("1"))));
    beginLeadership(77);
    Op watch = watch(UPPER_KEY);

    outside().send(Reconciliation.at(0, 0), new Reconciliation.NoteLoss(88));
    pass(1);
    beginLeadership(77);

    assertThat(ask(watch)).isEqualTo(Vote.Refused.BUSY);
  }

  @Test
  void aChildThatWaitsForItsSlotsNotesALossToo() {
    found(1, Map.of());
    outside().send(Shard.at(0, 0).as(Table.CLIENT), new Table.BecameFollower(Table.NO_LEADER));
    pass(1);
    store.split(UPPER.first());
    pass(1);
    Map<Bytes, Object> rows = store.tables.get(1).rows;

    for (int time = 0; time < 2; time++) {
      // As a chunk with the parent's row would.
      rows.put(RowKeys.LAST_LOSS, new ShardRow.LastLoss(77, 0));
      outside().send(Reconciliation.at(1, 1), new Reconciliation.NoteLoss(88));
      pass(1);

      assertThat(rows).containsEntry(RowKeys.LAST_LOSS, new ShardRow.LastLoss(88, 0));
    }
    assertThat(rows).doesNotContainKey(RowKeys.OWNERSHIP);
  }

  @Test
  void aSplitThatIsDoneIsNotCalledOffUnderTheEpochOfItsFounding() {
    found(1, Map.of());
    split();
    long founded = ((Resharding.SplitDone) store.reports.getLast()).epoch() - 1;

    store.callOff(0, founded, 1);
    pass(1);

    assertThat(store.reports.getLast()).isEqualTo(new Resharding.SplitDone(0, founded));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitThatIsMadeAgainIsALossOnlyIfTheChildsTableIsGone(boolean survived) {
    splitAndOverwrite();
    if (!survived) {
      rollBack(1, Map.of());
    }
    topology = founding;
    Reconciler reconciler = poll(addReconciler());
    assertThat(reconciler.progress().unrecordedSplits())
        .containsExactly(new Reconciler.UnrecordedSplit(0, UPPER.first(), 1));

    ShardMap.Range again = orderSplit(UPPER, reconciler);
    topology = founding.with(again);

    assertThat(poll(reconciler).progress().done()).isTrue();
    assertThat(reconciler.progress().repairs())
        .isEqualTo(
            survived ? List.of() : List.of(new SlotRepair(UPPER, 1, Optional.empty(), true)));
    assertThat(read(UPPER_KEY)).isEqualTo(value(survived ? "new" : null));
  }

  @Test
  void aTopologyThatIsOnlyBehindIsNoLoss() {
    splitAndOverwrite();
    ShardMap latest = topology;
    topology = founding;
    Reconciler reconciler = poll(addReconciler());

    topology = latest;

    assertThat(poll(reconciler).progress().done()).isTrue();
    assertThat(reconciler.progress().repairs()).isEmpty();
  }

  /** The parent and the topology have lost the split, and its child's id is used for another. */
  @Test
  void aParentKeepsItsRowsIfItsChildOwnsOtherSlots() {
    Map<Bytes, Object> before = splitAndOverwrite();
    topology = founding;
    rollBack(0, before);
    store.reports.clear();

    orderSplit(SlotRange.ALL.from(100), addReconciler());

    assertThat(count(store.tables.getFirst(), ShardRow.Data.class)).isOne();
    assertThat(store.reports).as("neither done, nor off so that the child is erased").isEmpty();
  }

  /** An operator asks for the lost split before {@code recover} has made it again. */
  @Test
  void aLostSplitIsNotMadeAgainWithAnUnrelatedChild() {
    splitAndOverwrite();
    store.reports.clear();
    var child = new ShardMap.Owner(Resharding.FIRST_UNRELATED_CHILD, List.of(1), 99);
    var director = SimulatedStore.SELF.as(Resharding.DIRECTOR);

    outside().send(Resharding.at(0, 0), new Resharding.Split(99, UPPER.first(), child, director));
    pass(1);

    assertThat(store.reports).containsExactly(new Resharding.SplitCancelled(0, 99));
    topology = founding.with(orderSplit(UPPER, addReconciler()));
    assertThat(store.reports).contains(new Resharding.SplitDone(0, 100));
    assertThat(read(UPPER_KEY)).isEqualTo(value("new"));
  }

  /** The topology would give that child the slots of the lost one too. */
  @Test
  void norIsItsParentSplitAtALowerSlotMeanwhile() {
    splitAndOverwrite();
    store.reports.clear();
    var child =
        new ShardMap.Owner(
            Resharding.FIRST_UNRELATED_CHILD, List.of(Simulation.FIRST_FOLLOWER), 99);
    var director = SimulatedStore.SELF.as(Resharding.DIRECTOR);

    outside()
        .send(Resharding.at(0, 0), new Resharding.Split(99, 100, UPPER.last(), child, director));
    pass(1);

    assertThat(store.reports).containsExactly(new Resharding.SplitCancelled(0, 99));
  }

  /** Shard 1 is the child, under an epoch that was never used. */
  private ShardMap.Range orderSplit(SlotRange slots, Reconciler reconciler) {
    long epoch = 100;
    var child = new ShardMap.Owner(1, List.of(1), epoch);
    var director = SimulatedStore.SELF.as(Resharding.DIRECTOR);
    outside()
        .send(Resharding.at(0, 0), new Resharding.Split(epoch, slots.first(), child, director));
    for (int round = 0; round < 5; round++) {
      pass(1);
      poll(reconciler);
    }
    return new ShardMap.Range(slots, child, epoch);
  }

  private void beginLeadership(long forcedAt) {
    store.tables.getFirst().forcedAt = forcedAt;
    store
        .tables
        .getFirst()
        .beginNextLeadership(store.simulation.contextOf(Shard.at(0, 0).as(Table.REPLICA)));
    pass(1);
  }

  private Op watch(Bytes key) {
    pass(1);
    var version = (OpResult.Count) ((Vote.Yes) ask(new Op.Version(key))).results().getFirst();
    return new Op.IfVersion(key, version.number());
  }

  private void found(int shards, Map<Bytes, VersionedValue> cells) {
    store = new SimulatedStore(shards, cells, SETTINGS);
    int follower = Simulation.FIRST_FOLLOWER;
    founding =
        ShardMap.even(
            IntStream.range(0, shards)
                .mapToObj(it -> List.of(it, follower, follower + 1))
                .toList());
    topology = founding;
    pass(1);
  }

  /** The tables go back to when they had the vote and not the decision, a minute later. */
  private List<Participant> transactAndRollBack(List<Subtransaction> parts, int... shards) {
    store.transact(parts, _ -> {});
    store.simulation.runFor(Duration.ofMillis(15));
    var backups = store.tables.stream().map(table -> new TreeMap<>(table.rows)).toList();
    pass(60);
    return IntStream.of(shards).mapToObj(shard -> rollBack(shard, backups.get(shard))).toList();
  }

  /** Returns the parent's table from before the split. The store's client does not hear of it. */
  private Map<Bytes, Object> splitAndOverwrite() {
    found(1, Map.of(UPPER_KEY, VersionedValue.ABSENT.holding(Bytes.of("old"))));
    var before = new TreeMap<>(store.tables.getFirst().rows);
    split();
    var cell = new ShardRow.Data(VersionedValue.ABSENT.holding(Bytes.of("new")));
    store.tables.get(1).rows.put(RowKeys.data(UPPER_KEY), cell);
    return before;
  }

  /** Of an attempt with a part in each half of the slots, only this one ever arrives. */
  private AttemptId prepareLowerPart() {
    var attemptId = new AttemptId(outside().clockMillis() / 1_000, 7, 0);
    List<Integer> slots = List.of(add(0).slot(), add(2).slot());
    outside()
        .send(
            Shard.at(0, 0),
            new Shard.Prepare(
                attemptId, new TransactionAge(0, 0), slots, add(0), Shard.CLIENT.at(1_000)));
    pass(2);
    return attemptId;
  }

  private void split() {
    store.split(UPPER.first());
    pass(1);
    var done = (Resharding.SplitDone) store.reports.getLast();
    var child = new ShardMap.Owner(1, List.of(1), ShardMap.FOUNDING);
    topology = founding.with(new ShardMap.Range(UPPER, child, done.epoch()));
  }

  private Participant rollBack(int shard, Map<Bytes, Object> rows) {
    Ref<?> address = Shard.at(shard, shard);
    outside().send(address.as(Table.CLIENT), new Table.BecameFollower(Table.NO_LEADER));
    pass(1);
    var participant = new Participant(founding, shard, SETTINGS);
    store.simulation.add(participant, address, Participant.INTERFACES);
    participant.receive(
        new Resharding.ShardMapUpdate(topology), store.simulation.contextOf(address));
    store.tables.set(shard, new SteadyTable(rows));
    store.simulation.add(
        store.tables.get(shard), address.as(Table.REPLICA), List.of(Table.REPLICA));
    pass(1);
    return participant;
  }

  private Reconciler.Progress reconcile() {
    Reconciler.Progress progress = poll(addReconciler()).progress();
    assertThat(progress.done()).isTrue();
    return progress;
  }

  private Reconciler addReconciler() {
    var reconciler = new Reconciler();
    store.simulation.add(
        (input, context) -> reconciler.receive((Reconciliation.Input) input, context),
        RECONCILER,
        Reconciler.INTERFACES);
    return reconciler;
  }

  private Reconciler poll(Reconciler reconciler) {
    for (int poll = 0; poll < 100 && (poll == 0 || !reconciler.progress().done()); poll++) {
      outside().send(RECONCILER, new Reconciliation.Poll(topology));
      store.simulation.runFor(Duration.ofMillis(50));
    }
    return reconciler;
  }

  private Vote read(Bytes key) {
    return ask(new Op.Get(key));
  }

  private Vote ask(Op op) {
    var votes = new ArrayList<Vote>();
    store.read(Subtransaction.of(op), votes::addAll);
    pass(2);
    return votes.getFirst();
  }

  private void pass(int seconds) {
    store.simulation.runFor(Duration.ofSeconds(seconds));
  }

  private Context outside() {
    return store.simulation.contextOf(Shard.CLIENT.at(1_000));
  }

  private long census(int shard) {
    return ((ShardRow.KeyCount) store.tables.get(shard).rows.get(RowKeys.KEY_COUNT)).keys();
  }

  /** Of an id on the first shard. */
  private static Subtransaction claim() {
    var outcome =
        new RecordedOutcome(Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, RecordedOutcome.COMMITTED);
    return new Subtransaction(
        Optional.of(new Subtransaction.IdClaim(KEYS.getFirst(), outcome)), List.of());
  }

  private static Subtransaction add(int shard) {
    return Subtransaction.of(new Op.Add(KEYS.get(shard), 1));
  }

  private static Vote value(String text) {
    return new Vote.Yes(List.of(new OpResult.Value(Optional.ofNullable(text).map(Bytes::of))));
  }

  private static long count(SteadyTable table, Class<?> type) {
    return table.values().filter(type::isInstance).count();
  }
}
