package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the checker does not see: how long things take, how much is sent, and large sizes. */
class CoordinatorTest {
  private static final Bytes ON_FIRST = Bytes.of("b");
  private static final Bytes ON_SECOND = Bytes.of("a");
  private static final Command TRANSFER =
      new Command.Run(List.of(new Op.Add(ON_FIRST, -1, 0), new Op.Add(ON_SECOND, 1)));
  private static final CommandResult COMMITTED = new CommandResult.Committed(List.of());
  private static final Vote YES = new Vote.Yes(List.of(OpResult.DONE));

  private final Rig rig = Rig.locking(ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));

  @Test
  void aTransferIsAnsweredAfterOneRoundAndLeavesNoTimerBehind() {
    rig.ask(TRANSFER);
    vote(0, YES);
    vote(1, YES);
    assertThat(rig.answers).singleElement().isInstanceOf(CommandResult.Committed.class);
    assertThat(rig.sent).hasSize(4);
    assertThat(rig.isAsleep()).isTrue();
  }

  @Test
  void aReadAcrossShardsIsRepeatedIfItMayBeOlderThanARecoveryPoint() {
    var recovered = new LogDependency(0, 7, 2, 3, 0);
    var read = new Command.Run(List.of(new Op.Get(ON_FIRST), new Op.Get(ON_SECOND)));
    rig.ask(read);
    vote(1, YES);
    vote(0, YES, recovered);
    assertThat(rig.answers).isEmpty();

    vote(3, YES);
    vote(2, YES, recovered.after(1));
    assertThat(rig.answers).singleElement().isInstanceOf(CommandResult.Committed.class);
  }

  @Test
  void aWriteIsNotRepeatedForANewRecoveryPoint() {
    rig.ask(TRANSFER);
    vote(1, YES);
    vote(0, YES, new LogDependency(0, 7, 2, 3, 0));
    assertThat(rig.answers).singleElement().isInstanceOf(CommandResult.Committed.class);
  }

  @Test
  void agesFollowTheFastestClockThatAShardHasSeen() {
    rig.tell(new Shard.ClockHint(3_600_000));
    rig.tell(new Shard.ClockHint(2_000));
    rig.pass(7);
    rig.ask(TRANSFER);
    assertThat(rig.sent(Shard.Prepare.class))
        .extracting(prepare -> prepare.age().bornMillis())
        .containsExactly(3_600_007L, 3_600_007L);
  }

  @Test
  void aSilentLeaderIsReplacedAsSoonAsAnotherClaimsToLead() {
    rig.ask(TRANSFER);
    vote(1, YES);
    rig.pass(30);
    assertThat(rig.nodesSent(Shard.Probe.class)).containsExactly(0, 1, 2);
    rig.tell(new Shard.Leader(0, 1, 2));
    assertThat(rig.nodesSent(Shard.Prepare.class)).containsExactly(0, 3);
    rig.tell(new Shard.Leader(0, 2, 2));
    assertThat(rig.nodesSent(Shard.Prepare.class)).containsExactly(0, 3, 2);
    assertThat(rig.coordinator.leaders()).containsEntry(0, 2);
  }

  @Test
  void aLeaderThatIsElectedAgainHearsWhatItDropped() {
    rig.ask(TRANSFER);
    rig.tell(new Shard.Leader(0, 0, Shard.NO_LEADER));
    rig.tell(new Shard.Leader(0, 0, 0));
    assertThat(rig.nodesSent(Shard.Prepare.class)).containsExactly(0, 3, 0);
  }

  @Test
  void aSplitCostsOneResendToTheChildAndDisturbsNoOtherPart() {
    rig.ask(TRANSFER);
    var route = new ShardMap.Range(1, 8191, new ShardMap.Owner(2, List.of(6, 7, 8), 1), 1);
    rig.tell(new Shard.Rerouted(route));
    rig.tell(new Shard.Rerouted(route));
    assertThat(rig.nodesSent(Shard.Prepare.class)).containsExactly(0, 3, 6);
    assertThat(rig.sent).hasSize(3);
    vote(1, YES);
    vote(2, YES);
    assertThat(rig.answers).singleElement().isInstanceOf(CommandResult.Committed.class);
  }

  @Test
  void aRouteThatTheNextTopologyLacksIsDroppedButNewerNodesAreKept() {
    ShardMap topology = rig.coordinator.map();
    var moved = new ShardMap.Owner(1, List.of(3, 4, 9), 2);
    rig.tell(
        new Shard.Rerouted(
            new ShardMap.Range(1, 8191, new ShardMap.Owner(2, List.of(6, 7, 8), 1), 1)));
    rig.tell(new Shard.Relocated(moved));

    rig.tell(topology);
    rig.ask(TRANSFER);

    assertThat(rig.nodesSent(Shard.Prepare.class)).containsExactly(0, 3);
    assertThat(rig.coordinator.map()).isEqualTo(topology.with(moved));
  }

  @Test
  void aReplicaThatWasLeftBehindShowsTheWayToTheNewOnes() {
    rig.ask(TRANSFER);
    rig.tell(new Shard.Leader(0, 0, Shard.NO_LEADER));
    rig.tell(new Shard.Relocated(new ShardMap.Owner(0, List.of(6, 7, 8), 1)));
    rig.pass(10);
    assertThat(rig.nodesSent(Shard.Probe.class)).endsWith(6, 7, 8);
    rig.tell(new Shard.Leader(0, 6, 6));
    assertThat(rig.nodesSent(Shard.Prepare.class)).containsExactly(0, 3, 6);
  }

  @Test
  void aSlowLeaderIsNotFlooded() {
    rig.ask(TRANSFER);
    vote(1, YES);
    for (int tick = 0; tick < 100; tick++) {
      int probes = rig.sent(Shard.Probe.class).size();
      rig.pass(10);
      if (rig.sent(Shard.Probe.class).size() > probes) {
        rig.tell(new Shard.Leader(0, 0, 0));
      }
    }
    assertThat(rig.sent(Shard.Prepare.class)).hasSize(2 + 4);
    assertThat(rig.sent(Shard.Probe.class)).hasSize(3 * 10);
  }

  @Test
  void nothingIsLockedElsewhereForAShardWithoutALeader() {
    rig.tell(new Shard.Leader(0, 0, Shard.NO_LEADER));
    rig.ask(TRANSFER);
    rig.pass(1300);
    assertThat(rig.answers).isEmpty();
    rig.pass(200);
    rig.ask(TRANSFER);
    assertThat(rig.answers)
        .containsExactly(new CommandResult.TryAgain(), new CommandResult.TryAgain());
    assertThat(rig.sent(Shard.Prepare.class)).isEmpty();
    rig.tell(new Shard.Leader(0, 1, 1));
    rig.ask(TRANSFER);
    assertThat(rig.nodesSent(Shard.Prepare.class)).containsExactly(1, 3);
  }

  @Test
  void onlyAnAttemptThatMayStillCommitIsInDoubt() {
    rig.ask(TRANSFER);
    rig.ask(TRANSFER);
    rig.ask(TRANSFER);
    vote(0, new Vote.Declined(0, OpFailure.CONDITION));
    rig.pass(1500);
    assertThat(rig.answers).containsExactly(new CommandResult.TryAgain());
    vote(2, Vote.Refused.CONFLICT);
    rig.pass(500);
    assertThat(rig.answers)
        .containsExactly(
            new CommandResult.TryAgain(),
            new CommandResult.TryAgain(),
            new CommandResult.InDoubt());
  }

  @Test
  void anAttemptThatCannotWriteFreesItsKeysWhenItIsGivenUp() {
    rig.ask(new Command.Run(List.of(new Op.Get(ON_FIRST), new Op.Get(ON_SECOND))));
    rig.ask(TRANSFER);
    rig.ask(TRANSFER);
    vote(0, new Vote.Yes(List.of(new OpResult.Value(Optional.empty()))));
    vote(2, new Vote.Declined(0, OpFailure.CONDITION));
    vote(4, YES);
    rig.pass(6000);
    List<Shard.Prepare> prepares = rig.sent(Shard.Prepare.class);
    assertThat(rig.sent(Shard.Decide.class))
        .containsOnly(
            new Shard.Decide(prepares.get(0).attempt(), false, List.of()),
            new Shard.Decide(prepares.get(2).attempt(), false, List.of(Rig.POSITION)));
  }

  @Test
  void aRetryKeepsItsAgeAndRisesAboveTheSeal() {
    rig.ask(TRANSFER);
    rig.pass(20);
    rig.tell(new Shard.Sealed(77));
    vote(0, Vote.Refused.CONFLICT);
    List<Shard.Prepare> prepares = rig.sent(Shard.Prepare.class);
    assertThat(prepares.getLast().age()).isEqualTo(prepares.getFirst().age());
    assertThat(prepares.getLast().attempt().stamp()).isEqualTo(77);
  }

  /** No shard answers. The keys are spread so thinly that no shard's own limit is met first. */
  @Test
  void workBeyondTheLimitIsRefused() {
    var wide = new Rig(ShardMap.even(Collections.nCopies(256, List.of(0, 1, 2))));
    int offered = 100_000;
    for (int count = 0; count < offered; count++) {
      wide.ask(new Command.Run(List.of(new Op.Add(Bytes.of("key " + count), 1))));
    }
    int begun = wide.sent(Shard.Prepare.class).size();
    assertThat(wide.answers).containsOnly(new CommandResult.TryAgain());
    assertThat(begun).isBetween(1, 8_192);
    assertThat(offered - begun - wide.answers.size()).as("requests that wait").isEqualTo(65_536);
  }

  /** A standing queue and prompt answers make the windows grow for as long as they are let. */
  @Test
  void noMoreThanTheLimitIsUnderWayHoweverFastShardsAnswer() {
    var wide = new Rig(ShardMap.even(Collections.nCopies(256, List.of(0, 1, 2))));
    var unanswered = new ArrayDeque<Shard.Prepare>();
    int mostUnderWay = 0;
    for (int count = 0; count < 100_000; count++) {
      wide.ask(new Command.Run(List.of(new Op.Add(Bytes.of("key " + count), 1))));
      if (count >= 20_000) {
        Shard.Prepare oldest = unanswered.removeFirst();
        wide.tell(new Shard.Voted(oldest.attempt(), oldest.part().slot(), YES, Rig.POSITION));
      }
      unanswered.addAll(wide.sent(Shard.Prepare.class));
      wide.sent.clear();
      mostUnderWay = Math.max(mostUnderWay, unanswered.size());
    }
    assertThat(mostUnderWay).isEqualTo(8_192);
  }

  @Test
  void aSilentShardDoesNotTakeAllTheRoomForWaiting() {
    for (int count = 0; count < 65_536; count++) {
      rig.ask(TRANSFER);
    }
    assertThat(rig.answers).containsOnly(new CommandResult.TryAgain());
  }

  @Test
  void requestsThatWaitForOneKeyDoNotShutItsShardForLong() {
    for (int count = 0; count <= AdmissionControl.IDLE_FOR_A_SHARD; count++) {
      rig.ask(new Command.Run(List.of(new Op.Add(ON_FIRST, 1))));
    }
    int before = rig.sent(Shard.Prepare.class).size();
    rig.pass(30);
    rig.tell(new Shard.Leader(0, 0, 0));
    rig.pass(70);
    assertThat(rig.sent(Shard.Prepare.class).stream().distinct()).hasSize(before + 1);
  }

  @Test
  void readsThatWaitForOneKeyDoNotKeepOutOtherReadsForLong() {
    for (int count = 0; count < 128; count++) {
      rig.ask(new Command.Run(List.of(new Op.Get(ON_FIRST))));
    }
    rig.ask(new Command.Run(List.of(new Op.Exists(ON_FIRST))));
    rig.tell(new Shard.Leader(0, 0, 0));
    rig.pass(30);
    rig.tell(new Shard.Leader(0, 0, 0));
    rig.pass(70);
    assertThat(rig.sent(Shard.Read.class).stream().distinct()).hasSize(129);
  }

  @Test
  void readsThatWaitForOneKeyHoldUpNoWrite() {
    for (int count = 0; count < 1_000; count++) {
      rig.ask(new Command.Run(List.of(new Op.Get(ON_FIRST))));
    }
    rig.ask(new Command.Run(List.of(new Op.Add(ON_FIRST, 1))));
    assertThat(rig.sent(Shard.Prepare.class)).hasSize(1);
  }

  @Test
  void aReadThatIsTooLargeOnlyInSumIsDeclined() {
    var ops = new ArrayList<Op>(Collections.nCopies(5, new Op.Get(ON_FIRST)));
    ops.addAll(Collections.nCopies(5, new Op.Get(ON_SECOND)));
    OpResult large =
        new OpResult.Value(Optional.of(Bytes.wrap(new byte[OpEvaluator.MAX_VALUE_BYTES])));
    rig.ask(new Command.Run(ops));
    vote(0, new Vote.Yes(Collections.nCopies(5, large)));
    vote(1, new Vote.Yes(Collections.nCopies(5, large)));
    assertThat(rig.answers).containsExactly(new CommandResult.Declined(8, OpFailure.TOO_LONG));
  }

  /** Or a pipelined read that is small enough would be failed for the size of those behind it. */
  @Test
  void theReadThatPassesTheLimitIsBlamedWhicheverShardAnswersLast() {
    OpResult large = new OpResult.Value(Optional.of(Bytes.wrap(new byte[1 << 20])));
    var ops = new ArrayList<Op>(List.of(new Op.Get(ON_FIRST)));
    ops.addAll(Collections.nCopies(8, new Op.Get(ON_SECOND)));
    rig.ask(new Command.Run(ops));
    vote(1, new Vote.Yes(Collections.nCopies(8, large)));
    vote(0, new Vote.Yes(List.of(large)));
    assertThat(rig.answers).containsExactly(new CommandResult.Declined(8, OpFailure.TOO_LONG));
  }

  @Test
  void aScanAmongDeletedKeysAsksForLargerPagesAndSoonGivesACursor() {
    rig.ask(new Command.Scan(0, 10));
    for (int page = 0; page < 32; page++) {
      Shard.Scan scan = rig.sent(Shard.Scan.class).get(page);
      rig.tell(new Shard.Keys(scan.attempt(), List.of(), scan.cursor() + 1));
    }
    assertThat(rig.sent(Shard.Scan.class).getLast().limit()).isEqualTo(Rig.SETTINGS.pageKeys());
    assertThat(rig.answers).containsExactly(new CommandResult.Keys(32, List.of()));
  }

  @Test
  void aScanGivesNoMoreKeysThanWereWantedThoughItsPagesHaveGrown() {
    List<Bytes> keys =
        IntStream.range(0, 20)
            .mapToObj(number -> Bytes.of("{a}" + number))
            .sorted(Comparator.comparingLong(ScanCursors::of))
            .toList();
    rig.ask(new Command.Scan(0, 10));
    answerScan(List.of(), ScanCursors.startOf(8192));
    answerScan(keys, ScanCursors.END);
    assertThat(rig.answers)
        .containsExactly(new CommandResult.Keys(ScanCursors.of(keys.get(10)), keys.subList(0, 10)));
  }

  @Test
  void aScanDoesNotStopAmongTheKeysOfOneCursor() {
    List<Bytes> twins = List.of(Bytes.of("{t}14995"), Bytes.of("{t}52733"));
    long cursor = ScanCursors.of(twins.getFirst());
    rig.ask(new Command.Scan(cursor, 1));
    answerScan(twins, cursor + 1);
    assertThat(rig.answers).containsExactly(new CommandResult.Keys(cursor + 1, twins));
  }

  @Test
  void sweepsThatWaitAtALiveShardKeepOutNoOtherWork() {
    for (int each = 0; each < 40; each++) {
      rig.ask(new Command.Scan(0, 10));
      rig.ask(new Command.CountKeys());
      rig.ask(new Command.Scan(0, 1_000));
    }
    for (int tick = 0; tick < 100; tick++) {
      rig.pass(10);
      rig.tell(new Shard.Leader(0, 0, 0));
    }
    rig.ask(new Command.Run(List.of(new Op.Add(ON_SECOND, 1))));
    rig.ask(new Command.Run(List.of(new Op.Get(ON_SECOND))));
    assertThat(rig.sent(Shard.Prepare.class)).hasSize(1);
    assertThat(rig.sent(Shard.Read.class)).hasSize(1);

    rig.pass(20_000);
    assertThat(rig.answers).hasSize(122);
    assertThat(rig.held.get(Coordinator.REQUEST_MEMORY)).isZero();
  }

  @Test
  void aCountDuringWhichARecoveryUndoesASplitIsRefused() {
    ShardMap topology = rig.coordinator.map();
    var child = new ShardMap.Owner(2, List.of(6, 7, 8), 1);
    rig.tell(new Shard.Rerouted(new ShardMap.Range(4096, 8191, child, 1)));
    rig.ask(new Command.CountKeys());
    answerCount(new SlotRange(0, 4095));
    rig.tell(topology);
    assertThat(rig.nodesSent(Shard.Count.class)).containsExactly(0, 6, 0);
    answerCount(new SlotRange(0, 8191));
    assertThat(rig.answers).containsExactly(new CommandResult.TryAgain());
  }

  @Test
  void fingerprintsTellWhereAKeyEndsAndItsValueBegins() {
    assertThat(TransactionFingerprint.of(List.of(new Op.Set(Bytes.of("ab"), Bytes.of("c")))))
        .isNotEqualTo(TransactionFingerprint.of(List.of(new Op.Set(Bytes.of("b"), Bytes.of("ca")))))
        .isNotEqualTo(
            TransactionFingerprint.of(List.of(new Op.Append(Bytes.of("ab"), Bytes.of("c")))));
  }

  /** They are stored, so they must never change. The digest was made by another program. */
  @Test
  void aFingerprintIsTheStartOfTheDigestOfAFixedLayout() {
    Bytes print =
        TransactionFingerprint.of(
            List.of(new Op.Add(Bytes.of("a"), -1, 2), new Op.Set(Bytes.of("b"), Bytes.of("cd"))));
    assertThat(HexFormat.of().formatHex(print.unwrap()))
        .isEqualTo("bccc23e15685def66d800a90bd186966");
  }

  @Test
  void aDeadlineThatLooksTooFarOffIsAnErrorOnlyIfTheIdsShardAgrees() {
    long limit = Rig.SETTINGS.retention().toMillis();
    rig.ask(once(limit + 1));
    assertThat(answerExpire(new Vote.Yes(List.of())).untilMillis()).isZero();
    assertThat(rig.answers).containsExactly(new CommandResult.TooFar(limit));
    assertThat(rig.sent(Shard.Prepare.class)).isEmpty();

    rig.ask(once(limit + 1));
    answerExpire(new Vote.Expired());
    rig.ask(once(limit));
    assertThat(rig.sent(Shard.Expire.class)).hasSize(2);
    vote(0, YES);
    vote(1, YES);
    assertThat(rig.answers).endsWith(COMMITTED, COMMITTED);
  }

  @Test
  void aResendGetsItsOutcomeHoweverFarOffItsDeadlineLooks() {
    Command.RunOnce resend = once(2 * Rig.SETTINGS.retention().toMillis());
    rig.ask(resend);
    answerExpire(
        new Vote.Known(
            new RecordedOutcome(
                TransactionFingerprint.of(resend.ops()),
                resend.untilMillis(),
                RecordedOutcome.COMMITTED)));
    assertThat(rig.answers).containsExactly(COMMITTED);
  }

  @Test
  void aTransactionThatHasWaitedForTooLongBeginsNoAttempt() {
    rig.ask(once(Command.RunOnce.NO_DEADLINE), 0);
    assertThat(rig.answers).containsExactly(new CommandResult.TryAgain());
    assertThat(rig.sent).isEmpty();

    rig.ask(once(Command.RunOnce.NO_DEADLINE), 5);
    rig.pass(5);
    refuseClaim();
    assertThat(rig.answers)
        .containsExactly(new CommandResult.TryAgain(), new CommandResult.TryAgain());
    assertThat(rig.sent).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a new leader", "a split", "silence"})
  void aTransactionThatHasWaitedForTooLongIsWithdrawnAndNotSentAgain(String occasion) {
    rig.ask(once(Command.RunOnce.NO_DEADLINE), 5);
    rig.pass(5);
    switch (occasion) {
      case "a new leader" -> {
        rig.tell(new Shard.Leader(0, 0, Shard.NO_LEADER));
        rig.tell(new Shard.Leader(0, 1, 1));
      }
      case "a split" -> {
        var child = new ShardMap.Owner(2, List.of(6, 7, 8), 1);
        rig.tell(new Shard.Rerouted(new ShardMap.Range(1, 8191, child, 1)));
      }
      default -> {
        for (int tick = 0; tick < 10; tick++) {
          rig.pass(10);
          rig.tell(new Shard.Leader(0, 0, 0));
        }
      }
    }
    assertThat(rig.sent(Shard.Prepare.class)).hasSize(1);
    assertThat(rig.sent(Shard.Withdraw.class)).hasSize(1);
    refuseClaim();
    assertThat(rig.answers).containsExactly(new CommandResult.TryAgain());
  }

  @Test
  void aDatedIdIsTooFarOffHoweverSoonItsRequestExpires() {
    Bytes id = TransactionIds.dated("{" + ON_FIRST.utf8() + "}", 9_999_999_999_999L);
    rig.ask(new Command.RunOnce(id, 1_000, List.of(new Op.Add(ON_FIRST, 1))));
    answerExpire(new Vote.Yes(List.of()));
    assertThat(rig.answers).singleElement().isInstanceOf(CommandResult.TooFar.class);
  }

  /** As when a clock that was ahead is corrected just as its machine wakes. */
  @Test
  void aClockThatIsSetBackDoesNotMakeATransactionYounger() {
    rig.ask(once(Command.RunOnce.NO_DEADLINE), 5);
    rig.pass(5);
    rig.stepClock(-5);
    refuseClaim();
    assertThat(rig.answers).containsExactly(new CommandResult.TryAgain());
  }

  private void answerScan(List<Bytes> keys, long next) {
    rig.tell(new Shard.Keys(rig.sent(Shard.Scan.class).getLast().attempt(), keys, next));
  }

  private void answerCount(SlotRange slots) {
    rig.tell(new Shard.Counted(rig.sent(Shard.Count.class).getLast().attempt(), slots, 1));
  }

  private void refuseClaim() {
    Shard.Prepare prepare = rig.sent(Shard.Prepare.class).getLast();
    rig.tell(
        new Shard.Voted(
            prepare.attempt(), prepare.part().slot(), Vote.Refused.CONFLICT, Rig.POSITION));
  }

  private static Command.RunOnce once(long untilMillis) {
    return new Command.RunOnce(ON_FIRST, untilMillis, List.of(new Op.Add(ON_FIRST, 1)));
  }

  private Shard.Expire answerExpire(Vote vote) {
    Shard.Expire expire = rig.sent(Shard.Expire.class).getLast();
    rig.tell(
        new Shard.Voted(
            expire.lookup().attempt(), expire.lookup().part().slot(), vote, Rig.POSITION));
    return expire;
  }

  /** Answers the prepare that was sent at this index. */
  private void vote(int index, Vote vote) {
    vote(index, vote, Rig.POSITION);
  }

  private void vote(int index, Vote vote, LogDependency position) {
    Shard.Prepare prepare = rig.sent(Shard.Prepare.class).get(index);
    rig.tell(new Shard.Voted(prepare.attempt(), prepare.part().slot(), vote, position));
  }
}
