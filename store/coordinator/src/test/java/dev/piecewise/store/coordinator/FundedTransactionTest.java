package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which debits await funds, and what follows each answer. */
class FundedTransactionTest {
  private static final Bytes PAYER = Bytes.of("a");
  private static final Bytes OTHER = Bytes.of("b");
  private static final Op DEBIT = new Op.Add(PAYER, -5, 0);

  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));

  @Test
  void aFirstDebitIsDeclinedByARead() {
    run(DEBIT, new Op.Add(OTHER, 5));
    vote(Vote.Refused.LACKS_FUNDS);
    answerTheWait(new Vote.Declined(0, OpFailure.CONDITION));
    vote(new Vote.Yes(List.of()));
    assertThat(rig.answers).containsExactly(new CommandResult.Declined(0, OpFailure.CONDITION));
  }

  /** B2181. The other key holds a stream. */
  @Test
  void aDebitAfterWritesAwaitsFundsButIsDeclinedOnlyByAnAttempt() {
    run(new Op.Set(OTHER, OTHER), new Op.Delete(OTHER), DEBIT);
    assertThat(rig.sent(Shard.Prepare.class))
        .extracting(Shard.Prepare::mayAwaitFunds)
        .containsExactly(false, true);
    vote(Vote.Refused.LACKS_FUNDS);
    answerTheWait(new Vote.Declined(0, OpFailure.CONDITION));

    List<Shard.Prepare> attempt = rig.sent(Shard.Prepare.class).stream().skip(2).toList();
    assertThat(attempt).hasSize(2).noneMatch(Shard.Prepare::mayAwaitFunds);
    vote(attempt.getLast(), new Vote.Declined(0, OpFailure.CONDITION));
    vote(attempt.getFirst(), new Vote.Declined(0, OpFailure.WRONG_TYPE));
    vote(new Vote.Yes(List.of()));
    assertThat(rig.answers).containsExactly(new CommandResult.Declined(0, OpFailure.CONDITION));
  }

  @Test
  void aDebitWhoseDeclineDependsOnEarlierOperationsNeverAwaitsFunds() {
    run(new Op.Add(OTHER, 5), DEBIT);
    run(new Op.Set(PAYER, Bytes.of("9")), DEBIT);
    assertThat(rig.sent(Shard.Prepare.class)).hasSize(4).noneMatch(Shard.Prepare::mayAwaitFunds);
  }

  @Test
  void aDebitWhoseMoneyIsTakenAgainAndAgainQueuesForItsLock() {
    run(DEBIT, new Op.Add(OTHER, 5));
    for (int wait = 0; wait < 3; wait++) {
      assertThat(rig.sent(Shard.Prepare.class).getLast().mayAwaitFunds()).isTrue();
      vote(Vote.Refused.LACKS_FUNDS);
      answerTheWait(Vote.Refused.FUNDS_RESERVED);
    }
    assertThat(rig.sent(Shard.Prepare.class).getLast().mayAwaitFunds()).isFalse();
  }

  @Test
  void aDebitThatIsGivenUpLeavesTheQueue() {
    run(DEBIT, new Op.Add(OTHER, 5));
    vote(Vote.Refused.LACKS_FUNDS);
    Shard.Read wait = rig.sent(Shard.AwaitFunds.class).getLast().debit();
    rig.pass(2_000);
    assertThat(rig.answers).containsExactly(new CommandResult.TryAgain());
    assertThat(rig.sent(Shard.Decide.class))
        .contains(new Shard.Decide(wait.attempt(), false, List.of()));
  }

  @Test
  void aDebitThatIsToldToGoAheadKeepsItsMoney() {
    run(DEBIT, new Op.Add(OTHER, 5));
    vote(Vote.Refused.LACKS_FUNDS);
    answerTheWait(Vote.Refused.FUNDS_RESERVED);
    assertThat(rig.sent(Shard.Decide.class))
        .extracting(Shard.Decide::attempt)
        .doesNotContain(rig.sent(Shard.AwaitFunds.class).getLast().debit().attempt());
  }

  @Test
  void aCopyWhosePlaceIsTakenLooksForItsTwin() {
    run(DEBIT, new Op.Add(OTHER, 5));
    Bytes id = rig.sent(Shard.Prepare.class).getFirst().part().claim().orElseThrow().id();
    vote(Vote.Refused.LACKS_FUNDS);
    assertThat(rig.sent(Shard.AwaitFunds.class).getLast().id()).isEqualTo(id);
    answerTheWait(Vote.Refused.CONFLICT);
    assertThat(rig.sent(Shard.Read.class).getLast().part().claim().orElseThrow().id())
        .isEqualTo(id);
  }

  private void run(Op... ops) {
    Bytes id = Bytes.of("{b}" + rig.sent.size());
    rig.ask(new Command.RunOnce(id, Command.RunOnce.NO_DEADLINE, List.of(ops)));
  }

  private void vote(Vote vote) {
    vote(rig.sent(Shard.Prepare.class).getLast(), vote);
  }

  private void vote(Shard.Prepare part, Vote vote) {
    rig.tell(new Shard.Voted(part.attempt(), part.part().slot(), vote, Rig.POSITION));
  }

  private void answerTheWait(Vote vote) {
    Shard.Read last = rig.sent(Shard.AwaitFunds.class).getLast().debit();
    assertThat(last.part().ops()).containsExactly(DEBIT);
    rig.tell(new Shard.Voted(last.attempt(), last.part().slot(), vote, Rig.POSITION));
  }
}
