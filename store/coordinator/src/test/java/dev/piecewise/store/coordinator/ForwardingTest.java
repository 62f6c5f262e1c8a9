package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rig's coordinator is on node 9. Key "b" is on shard 0, and "a" on shard 1. */
class ForwardingTest {
  private static final Op ADD = new Op.Add(Bytes.of("b"), 1);
  private static final Command TRANSFER = transfer("{b}1");
  private static final Command READ = new Command.Run(List.of(new Op.Get(Bytes.of("b"))));
  private static final CommandResult COMMITTED = new CommandResult.Committed(List.of());
  private static final Forwarding.HotShard ADVICE = advice(0, 1_000, 21, 20);

  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));

  @Test
  void aTransferOnAHotShardGoesWholeToOneDelegate() {
    rig.tell(ADVICE);
    rig.ask(TRANSFER);
    answerLast(COMMITTED, Optional.of(ADVICE));

    assertThat(rig.sent).extracting(it -> it.to().node()).containsExactly(20);
    assertThat(rig.answers).containsExactly(COMMITTED);
    assertThat(rig.coordinator.isAtRest()).isTrue();
  }

  @Test
  void aWriteWithoutAnIdAndARequestForAnotherShardStayHere() {
    rig.tell(ADVICE);
    rig.ask(new Command.Run(List.of(ADD)));
    rig.ask(new Command.Run(List.of(new Op.Get(Bytes.of("a")))));

    assertThat(rig.sent).extracting(it -> it.to().node()).containsExactly(0, 3);
  }

  @Test
  void aDelegatesRefusalLeavesAWriteInDoubtAndHasAReadRunHere() {
    rig.tell(ADVICE);
    rig.ask(TRANSFER);
    answerLast(new CommandResult.TryAgain(), Optional.of(ADVICE));
    rig.ask(READ);
    answerLast(new CommandResult.TryAgain(), Optional.of(ADVICE));

    assertThat(rig.answers).containsExactly(new CommandResult.InDoubt());
    assertThat(rig.nodesSent(Shard.Read.class)).containsExactly(0);
  }

  @Test
  void aSuspectedDelegateIsPassedOverAndItsIdsAreLookedUpFromHere() {
    rig.tell(ADVICE);
    rig.ask(TRANSFER);
    rig.pass(30);
    rig.suspect(20);
    rig.ask(transfer("{b}2"));

    assertThat(rig.sent).extracting(it -> it.to().node()).containsExactly(20, 0, 21);
    assertThat(rig.sent(Shard.Read.class)).hasSize(1);
  }

  @Test
  void aDelegateThatFallsBehindSharesTheRequestsWithASecondUntilItHasAnswered() {
    rig.tell(ADVICE);
    for (int number = 0; number < 5; number++) {
      rig.ask(transfer("{b}" + number));
    }
    assertThat(rig.sent).extracting(it -> it.to().node()).containsExactly(20, 20, 21, 20, 21);

    List.copyOf(rig.sent).stream()
        .map(it -> (Forwarding.Request) it.message())
        .forEach(it -> rig.tell(new Forwarding.Reply(it.name(), COMMITTED, Optional.of(ADVICE))));
    rig.ask(transfer("{b}5"));
    rig.ask(transfer("{b}6"));
    assertThat(rig.sent).extracting(it -> it.to().node()).endsWith(21, 20, 20);
  }

  @Test
  void aDelegateThatIsOnlySlowIsWaitedForButNotForEver() {
    rig.tell(ADVICE);
    rig.ask(TRANSFER);
    rig.pass(390);
    assertThat(rig.sent).hasSize(1);

    rig.pass(10);
    assertThat(rig.nodesSent(Shard.Read.class)).containsExactly(0);
  }

  @Test
  void answersRenewTheAdviceAndOneWithoutAnyEndsIt() {
    rig.tell(ADVICE);
    for (int second = 0; second < 20; second++) {
      rig.pass(1_000);
      rig.ask(READ);
      answerLast(COMMITTED, second < 19 ? Optional.of(ADVICE) : Optional.empty());
    }
    assertThat(rig.sent(Shard.Read.class)).isEmpty();

    rig.ask(READ);
    assertThat(rig.sent(Shard.Read.class)).hasSize(1);
  }

  @Test
  void adviceLapsesAndOnlyTheHottestFewShardsAreForwarded() {
    rig.tell(ADVICE);
    rig.pass(5_000);
    rig.ask(READ);
    rig.tell(ADVICE);
    rig.tell(advice(1, 2_000, 22));
    rig.ask(READ);

    assertThat(rig.sent(Shard.Read.class)).hasSize(2);
  }

  @Test
  void aDelegateNeverForwardsAgain() {
    rig.tell(ADVICE);
    rig.tell(new Forwarding.Request(new AttemptId(0, 7, 1), READ, Forwarding.COORDINATOR.at(30)));

    assertThat(rig.sent).extracting(it -> it.to().node()).containsExactly(0);
  }

  @Test
  void theBusyCoordinatorsOfAShardShareItsWindow() {
    rig.tell(new Forwarding.WindowShare(0, 192));
    for (int number = 0; number < 500; number++) {
      rig.ask(new Command.Run(List.of(ADD)));
    }
    for (int number = 0; number < 300; number++) {
      Shard.Prepare prepare = rig.sent(Shard.Prepare.class).get(number);
      var yes = new Vote.Yes(List.of(OpResult.DONE));
      rig.tell(new Shard.Voted(prepare.attempt(), prepare.part().slot(), yes, Rig.POSITION));
    }

    assertThat(rig.sent(Shard.Prepare.class)).hasSize(300 + 1_536 / 192);
  }

  private void answerLast(CommandResult result, Optional<Forwarding.HotShard> advice) {
    var request = (Forwarding.Request) rig.sent.getLast().message();
    rig.tell(new Forwarding.Reply(request.name(), result, advice));
  }

  private static Command transfer(String id) {
    return new Command.RunOnce(
        Bytes.of(id), Command.RunOnce.NO_DEADLINE, List.of(ADD, new Op.Add(Bytes.of("a"), -1)));
  }

  private static Forwarding.HotShard advice(int shard, int perSecond, Integer... delegates) {
    return new Forwarding.HotShard(
        shard, perSecond, Stream.of(delegates).map(Forwarding.COORDINATOR::at).toList());
  }
}
