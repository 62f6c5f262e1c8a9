package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code b} and {@code c} are on the first shard, and {@code a} on the second. */
class WriteCombinerTest {
  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));

  @Test
  void writesThatWaitedShareOneCommitAndEachGetsItsOwnResults() {
    for (int tag = 1; tag <= 50; tag++) {
      increment(tag, "a", "b", Rig.FAR_OFF);
    }
    agreeTo(0, 1);
    agreeTo(2, 3);

    assertThat(rig.sent(Shard.Prepare.class)).hasSize(4);
    assertThat(rig.replies)
        .hasSize(50)
        .allSatisfy(reply -> assertThat(reply.answer()).isEqualTo(committed(reply.tag())));
    assertThat(rig.coordinator.isAtRest()).isTrue();
  }

  @Test
  void writesOfOtherKeysAndWithinAShardDoNotWait() {
    increment(1, "a", "b", Rig.FAR_OFF);
    increment(2, "a", "c", Rig.FAR_OFF);
    increment(3, "b", "c", Rig.FAR_OFF);
    increment(4, "b", "c", Rig.FAR_OFF);

    assertThat(rig.sent(Shard.Prepare.class)).hasSize(2 + 2 + 1 + 1);
  }

  @Test
  void aDeclineOfTheWholeIsNobodysAnswer() {
    for (int tag = 1; tag <= 3; tag++) {
      increment(tag, "a", "b", Rig.FAR_OFF);
    }
    agreeTo(0, 1);
    agreeTo(2);
    vote(3, new Vote.Declined(1, OpFailure.OVERFLOW));

    assertThat(rig.answers).containsExactly(committed(1));
    assertThat(rig.sent(Shard.Prepare.class).subList(4, 8))
        .allSatisfy(prepare -> assertThat(prepare.part().ops()).hasSize(1));
  }

  @Test
  void aWriteThatWaitsIsRefusedAtItsOwnDeadline() {
    increment(1, "a", "b", Rig.FAR_OFF);
    increment(2, "a", "b", 20);
    rig.pass(20);

    assertThat(rig.replies).containsExactly(new Store.Reply(2, new CommandResult.TryAgain()));
  }

  @Test
  void aCombinedWriteIsWithdrawnAtItsEarliestDeadline() {
    increment(1, "a", "b", Rig.FAR_OFF);
    increment(2, "a", "b", Rig.FAR_OFF);
    increment(3, "a", "b", 20);
    agreeTo(0, 1);
    rig.pass(20);
    assertThat(rig.sent(Shard.Withdraw.class)).hasSize(2);

    rig.pass(500);
    assertThat(rig.answers)
        .containsExactly(committed(1), new CommandResult.InDoubt(), new CommandResult.InDoubt());
  }

  /** It adds its tag to both keys. */
  private void increment(long tag, String first, String second, long deadlineMillis) {
    List<Op> ops =
        List.of(new Op.Increment(Bytes.of(first), tag), new Op.Increment(Bytes.of(second), tag));
    rig.tell(
        new Store.Request(rig.self(Store.CLIENT), tag, new Command.Run(ops), true, deadlineMillis));
  }

  /** Each result is its operation's own delta. */
  private void agreeTo(int... prepares) {
    for (int index : prepares) {
      List<OpResult> results =
          rig.sent(Shard.Prepare.class).get(index).part().ops().stream()
              .<OpResult>map(op -> new OpResult.Count(((Op.Increment) op).delta()))
              .toList();
      vote(index, new Vote.Yes(results));
    }
  }

  private void vote(int index, Vote vote) {
    Shard.Prepare prepare = rig.sent(Shard.Prepare.class).get(index);
    rig.tell(new Shard.Voted(prepare.attempt(), prepare.part().slot(), vote, Rig.POSITION));
  }

  private static CommandResult committed(long delta) {
    return new CommandResult.Committed(
        List.of(new OpResult.Count(delta), new OpResult.Count(delta)));
  }
}
