package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.piecewise.store.admin.Losses.Transaction;
import dev.piecewise.store.admin.Losses.Unknown;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.participant.ShardRow.CollectedRange;
import dev.piecewise.store.recovery.AttemptEvidence;
import dev.piecewise.store.recovery.AttemptEvidence.CopyRow;
import dev.piecewise.store.recovery.AttemptEvidence.History;
import dev.piecewise.store.recovery.AttemptEvidence.Kind;
import dev.piecewise.store.recovery.AttemptEvidence.LocalWrites;
import dev.piecewise.store.recovery.AttemptEvidence.RowHolder;
import dev.piecewise.store.recovery.AttemptEvidence.Sign;
import dev.piecewise.store.recovery.RecoveryState.GroupHosts;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import dev.piecewise.store.replication.RecoveryHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 serves, and shards 1 and 2 each have one replica left. Each has ten slots. */
class LossesTest {
  private final List<List<Sign>> signs =
      List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private final Map<Integer, List<Sign>> rows = new HashMap<>();
  private final long[] forgottenBelow = new long[3];
  private final Map<Integer, List<CollectedRange>> collected = new HashMap<>();
  private final List<Transaction> atRisk = new ArrayList<>();
  private final List<Unknown> unknown = new ArrayList<>();
  private final List<String> unlisted = new ArrayList<>();
  private final List<List<Number>> retracted = new ArrayList<>();

  private final Map<Integer, History> histories = new HashMap<>();

  /** How many signs of each log are known to have committed. */
  private final int[] committed = new int[3];

  private final Map<Integer, List<LocalWrites>> writes = new HashMap<>();
  private IdFence fence;
  private int inMidCopy = -1;

  /** Where that copy can go back to. It is null once the copy is kept. */
  private Long beforeCopy = 1L;

  /** What follows a sign in a log. */
  private final IdentityHashMap<Sign, List<RowHolder>> rowNumbers = new IdentityHashMap<>();

  @Test
  void whatTwoDamagedShardsAwaitOfEachOtherIsListed() {
    show(1, 5, Kind.KEYS, List.of(10, 20), "x");
    show(2, 6, Kind.KEYS, List.of(10, 20), "y");

    list();

    assertThat(atRisk)
        .extracting(Transaction::lostOn, it -> it.keys().toString())
        .containsExactly(tuple(List.of(2), "{1=[x]}"), tuple(List.of(1), "{2=[y]}"));
  }

  @Test
  void aDecidedAttemptIsListedIfAnyOfItsPartsIsLost() {
    show(0, 5, Kind.YES, List.of(0, 10, 20));
    show(1, 5, Kind.YES, List.of(0, 10, 20));

    list();

    assertThat(atRisk).extracting(Transaction::lostOn).containsExactly(List.of(2));
  }

  @Test
  void whatIsKeptOrNeverCommittedIsNotListed() {
    forgottenBelow[1] = 4;
    show(0, 3, Kind.OUTCOME, List.of(0, 10));
    show(0, 5, Kind.YES, List.of(0, 10));
    show(1, 5, Kind.YES, List.of(0, 10));
    show(0, 6, Kind.YES, List.of(0, 10, 20));
    show(2, 6, Kind.NO, List.of());
    rows.put(2, List.of(signs.get(2).removeLast()));

    list();

    assertThat(atRisk).isEmpty();
  }

  /** B428. A deposed leader logged it, and its successor voted yes. */
  @Test
  void aNoThatMayNotHaveCommittedHidesNothing() {
    show(0, 5, Kind.OUTCOME, List.of(0, 10));
    show(1, 5, Kind.KEYS, List.of(0, 10), "x");
    show(1, 5, Kind.NO, List.of());
    show(0, 6, Kind.YES, List.of(0, 20));
    show(2, 6, Kind.NO, List.of());

    list();

    assertThat(atRisk).extracting(Transaction::lostOn).containsExactly(List.of(1), List.of(2));
  }

  /** B429. Attempt 5 has committed, 6 has aborted, and of 7 no shard that serves shows either. */
  @Test
  void aYesThatMayNotHaveCommittedIsSettledByTheOthersOrListed() {
    for (long stamp = 5; stamp <= 7; stamp++) {
      List<Integer> slots = stamp == 7 ? List.of(0, 10, 20) : List.of(0, 10);
      show(1, stamp, Kind.YES, slots);
      show(1, stamp, Kind.KEYS, slots, "x");
      show(0, stamp, Kind.YES, slots);
    }
    show(0, 5, Kind.OUTCOME, List.of(0, 10));
    show(0, 6, Kind.ABORTED, List.of(0, 10));
    show(2, 7, Kind.ABORTED, List.of(0, 10, 20));

    list();

    assertThat(retracted).containsOnly(List.of(0, 6L));
    assertThat(atRisk)
        .extracting(Transaction::lostOn, Transaction::inDoubtOn, Transaction::slots)
        .containsExactly(tuple(List.of(), List.of(1), List.of(0, 10, 20)));
  }

  /** B388. The deposed leader's yes is applied, and its successor's no is undone with the copy. */
  @Test
  void aNoThatAnUnfinishedCopyHasBroughtHidesNothing() {
    inMidCopy = 1;
    show(0, 5, Kind.YES, List.of(0, 10));
    show(1, 5, Kind.KEYS, List.of(0, 10), "x");
    show(1, 5, Kind.NO, List.of());
    rows.put(1, List.of(signs.get(1).removeLast()));

    list();

    assertThat(atRisk).extracting(Transaction::lostOn).containsExactly(List.of(1));
  }

  /** After a restart, much of a log is beyond the table. */
  @Test
  void aYesThatTheSameLogHasDecidedIsKept() {
    for (long stamp = 5; stamp <= 7; stamp++) {
      show(0, stamp, Kind.YES, List.of(0, 10));
      show(1, stamp, Kind.KEYS, List.of(0, 10), "x" + stamp);
      var taken = new RowHolder(stamp == 5 ? 1 : 0, new AttemptId(stamp, 0, 0));
      rowNumbers.put(
          signs.get(1).getLast(),
          stamp == 5 ? List.of(taken, new RowHolder(1, null)) : List.of(taken));
    }

    list();

    assertThat(atRisk).extracting(it -> it.keys().get(1).first()).containsExactly("x7");
  }

  @Test
  void theSlotsAreNamedForWhichTheOthersHaveForgottenTheirVotes() {
    forgottenBelow[0] = 60;
    forgottenBelow[1] = 60;

    list();

    assertThat(unknown)
        .containsExactly(
            new Unknown(1, 10, 19, null, false, List.of()),
            new Unknown(2, 20, 29, "1970-01-01T00:01:00Z", false, List.of()));
    assertThat(unknown.getLast().sentences().getLast())
        .contains("slots 20-29", "cannot know", "half applied");
    assertThat(unknown.getFirst().sentences()).singleElement().asString().contains("a split");
  }

  /** Shard 2 went out first, and the other two went on deleting the votes that did not name it. */
  @Test
  void votesThatWereCollectedCountAsForgotten() {
    var collectedRange = new CollectedRange(0, 60, List.of(new SlotRange(20, 29)));
    collected.put(0, List.of(collectedRange));
    collected.put(1, List.of(collectedRange));
    show(0, 5, Kind.OUTCOME, List.of(0, 10));
    show(0, 6, Kind.OUTCOME, List.of(0, 10, 20));
    list();
    assertThat(atRisk).extracting(Transaction::lostOn).containsExactly(List.of(1, 2));
    assertThat(unknown)
        .extracting(Unknown::votesForgottenBefore)
        .containsExactly("1970-01-01T00:01:00Z", null);
  }

  @Test
  void theIdsThatTheListHasNoRoomForAreStillPassedOn() {
    for (int number = 0; number < 215_000; number++) {
      String id = Integer.toString(number);
      signs
          .getFirst()
          .add(
              new Sign(
                  new AttemptId(5, 0, number), Kind.OUTCOME, List.of(0, 10), id, id, List.of()));
    }

    list();

    assertThat(atRisk).hasSize(200_000);
    assertThat(unlisted).hasSize(15_000).contains("200000", "214999");
  }

  /** Attempt 5 was declined long before the logs end, and 6 was aborted at their very end. */
  @Test
  void whatIsKnownToHaveAbortedIsNotListed() {
    show(1, 5, Kind.KEYS, List.of(10, 20), "x");
    show(1, 5, Kind.NO, List.of());
    show(2, 5, Kind.YES, List.of(10, 20));
    committed[1] = 2;
    show(1, 6, Kind.NO, List.of());
    show(2, 6, Kind.YES, List.of(10, 20));
    show(2, 6, Kind.ABORTED, List.of(10, 20));

    list();

    assertThat(atRisk).isEmpty();
  }

  /** B429. */
  @Test
  void aWriteWithinAShardThatMayNotHaveCommittedIsListed() {
    writes.put(0, List.of(new LocalWrites(5, List.of("61"), List.of("served"))));
    writes.put(1, List.of(new LocalWrites(5, List.of("62"), List.of("x"))));

    list();

    assertThat(atRisk)
        .extracting(Transaction::id, Transaction::inDoubtOn)
        .containsExactly(tuple("b", List.of(1)));
    assertThat(unknown.getFirst().sentences().getLast()).contains("keys [x]");
  }

  @Test
  void anOrdinaryRecoveryNeedsNoFence() {
    inMidCopy = 1;

    list();

    assertThat(fence).isEqualTo(IdFence.NONE);
  }

  /** B242 and B389. Shard 1 has served since the history began, and shard 2 goes back to before. */
  @Test
  void aShardThatMayLackWhatHasNoHistoryIsFenced() {
    histories.put(0, new History(false, true, 700, IdFence.NONE));
    histories.put(1, new History(false, true, 900, IdFence.NONE));
    histories.put(2, History.NOT_SHOWN);

    list();

    assertThat(fence)
        .isEqualTo(new IdFence(true, List.of(new IdFence.Closed(new SlotRange(20, 29), 900))));
  }

  @Test
  void aTableThatHasYetToBeUpgradedMayHaveIdsOfAnyDeadlineSoFar() {
    long latest = Instant.now().plus(Duration.ofHours(1)).toEpochMilli();
    histories.put(1, new History(true, false, 0, null));
    histories.put(2, new History(true, false, 0, null));

    list();

    assertThat(fence.closed()).hasSize(2).allMatch(it -> it.deadlinesBelowMillis() >= latest);
  }

  /** B2076. The copy may have a write without its history, and the other shard has lost the id. */
  @Test
  void aKeptCopyClosesTheOtherDamagedShards() {
    long latest = Instant.now().plus(Duration.ofHours(1)).toEpochMilli();
    inMidCopy = 1;
    beforeCopy = null;

    list();

    assertThat(fence.closed())
        .extracting(IdFence.Closed::slots)
        .containsExactly(new SlotRange(20, 29));
    assertThat(fence.closed()).allMatch(it -> it.deadlinesBelowMillis() >= latest);
    assertThat(fence.doubtsOld()).isFalse();
  }

  @Test
  void soDoesOneThatIsBeingMended() {
    histories.put(0, copy(0, CopyRow.TORN, CopyRow.OWNERSHIP));

    list();

    assertThat(fence.closed()).hasSize(2);
  }

  @Test
  void andOneThatAnEarlierRecoveryKept() {
    histories.put(0, copy(800));

    list();

    assertThat(fence.closed())
        .extracting(IdFence.Closed::deadlinesBelowMillis)
        .containsExactly(800L, 800L);
  }

  @Test
  void anUnfinishedSplitDoesSoOnlyIfItsParentMayBeLost() {
    histories.put(0, copy(0, CopyRow.CHUNK, CopyRow.OWNERSHIP));
    histories.put(1, copy(0, CopyRow.CHUNK));
    list();
    assertThat(fence).isEqualTo(IdFence.NONE);

    inMidCopy = 2;
    beforeCopy = 0L;
    list();

    assertThat(fence.closed())
        .extracting(IdFence.Closed::slots)
        .containsExactly(new SlotRange(20, 29));
  }

  /** B2078. A child that adopts such a copy deletes its attempts, and applies none of them. */
  @Test
  void theVotesInAnUnfinishedSplitAreNotKept() {
    show(0, 5, Kind.OUTCOME, List.of(0, 10));
    show(1, 5, Kind.YES, List.of(0, 10));
    histories.put(1, copy(0, CopyRow.CHUNK, CopyRow.OWNERSHIP));
    list();
    assertThat(atRisk).isEmpty();

    histories.put(1, copy(0, CopyRow.CHUNK));
    list();

    assertThat(atRisk).extracting(Transaction::lostOn).containsExactly(List.of(1));
  }

  @Test
  void aFenceThatSurvivesAnywhereIsRaisedAgain() {
    var earlier = IdFence.closing(List.of(new IdFence.Closed(new SlotRange(0, 19), 5)));
    histories.put(0, new History(false, true, 0, earlier));

    list();

    assertThat(fence).isEqualTo(earlier);
  }

  private static History copy(long deadlinesBelowMillis, CopyRow... rows) {
    return new History(false, true, 0, IdFence.NONE, deadlinesBelowMillis, Set.of(rows));
  }

  private void show(int shard, long stamp, Kind kind, List<Integer> slots, String... keys) {
    signs
        .get(shard)
        .add(new Sign(new AttemptId(stamp, 0, 0), kind, slots, null, null, List.of(keys)));
  }

  /** A second listing must repeat nothing. */
  private void list() {
    var losses =
        new Losses(
            (_, step) -> page(step),
            (_, shard, attempt) -> retracted.add(List.of(shard, attempt.stamp())),
            Duration.ofHours(1),
            new ForcedRecovery.Listener() {
              @Override
              public void forcing(ForcedRecovery.Forced group) {}

              @Override
              public void restoringTopology(int from) {}

              @Override
              public void atRisk(Transaction transaction) {
                atRisk.add(transaction);
              }

              @Override
              public void unknown(Unknown writes) {
                unknown.add(writes);
              }
            });
    List<SurvivingReplicas> shards = IntStream.range(0, 3).mapToObj(this::survivor).toList();
    assertThat(losses.areListed(shards)).isFalse();
    losses.list(shards, unlisted::addAll);
    losses.list(shards, _ -> {});
    assertThat(losses.areListed(shards)).isTrue();
    fence = losses.fence();
  }

  /** The log has one sign on each page, and the table has one page. */
  private AttemptEvidence page(List<?> step) {
    int shard = (Integer) step.get(1);
    int index =
        step.getFirst().equals("LOG")
            ? Integer.parseInt((String) step.get(3)) - 1
            : Integer.MAX_VALUE;
    return index < signs.get(shard).size()
        ? new AttemptEvidence(
            Integer.toString(index + 2),
            0,
            List.of(),
            List.of(signs.get(shard).get(index)),
            rowNumbers.getOrDefault(signs.get(shard).get(index), List.of()),
            History.NOT_SHOWN,
            index < committed[shard],
            List.of())
        : new AttemptEvidence(
            null,
            forgottenBelow[shard],
            collected.getOrDefault(shard, List.of()),
            step.getFirst().equals("LOG") ? List.of() : rows.getOrDefault(shard, List.of()),
            List.of(),
            histories.getOrDefault(shard, new History(false, true, 0, IdFence.NONE)),
            false,
            writes.getOrDefault(shard, List.of()));
  }

  private SurvivingReplicas survivor(int shard) {
    List<Integer> voters = List.of(0, 1, 2);
    boolean leads = shard == 0;
    return new SurvivingReplicas(
        new GroupHosts(shard, voters, new SlotRange(10 * shard, 10 * shard + 9)),
        List.of(
            new ReplicaLog(
                shard,
                0,
                1,
                leads,
                leads,
                true,
                false,
                false,
                false,
                voters,
                List.of(),
                1,
                9,
                0,
                9,
                0,
                shard == inMidCopy ? 20 : 0,
                shard == inMidCopy ? beforeCopy : null,
                RecoveryHistory.NONE,
                null,
                List.of(),
                null,
                0)));
  }
}
