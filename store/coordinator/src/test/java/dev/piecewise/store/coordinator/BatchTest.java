package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pipelined commands share a commit only on shards that have just shown a quorum (B165). */
class BatchTest {
  private static final List<Op> ON_TWO_SHARDS =
      List.of(new Op.Add(Bytes.of("b"), 1), new Op.Add(Bytes.of("a"), 1));
  private static final Command BATCH = new Command.Batch(ON_TWO_SHARDS);
  private static final Vote YES = new Vote.Yes(List.of(OpResult.DONE));

  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));

  @Test
  void batchesThatFollowEachOtherTakeOneRoundEach() {
    commitTheFirstBatch();
    rig.pass(40);
    rig.ask(BATCH);

    assertThat(rig.sent(Shard.Read.class)).hasSize(2);
    assertThat(rig.sent(Shard.Prepare.class)).hasSize(4);
  }

  @Test
  void aLeaderWithoutAQuorumHasNoKeyLockedElsewhereThoughItAnswersProbes() {
    commitTheFirstBatch();
    rig.pass(50);
    rig.ask(BATCH);
    answerRead(2);
    for (int tick = 0; tick < 25; tick++) {
      rig.pass(10);
      rig.tell(new Shard.Leader(1, 3, 3));
    }

    assertThat(rig.answers).hasSize(2).endsWith(new CommandResult.TryAgain());
    assertThat(rig.sent(Shard.Prepare.class)).hasSize(2);
  }

  @Test
  void aBatchDoesNotWaitForAShardThatHasNoLeader() {
    rig.tell(new Shard.Leader(1, 3, Shard.NO_LEADER));
    rig.ask(BATCH);
    rig.pass(110);
    assertThat(rig.answers).containsExactly(new CommandResult.TryAgain());

    rig.ask(BATCH);
    assertThat(rig.answers).hasSize(2).containsOnly(new CommandResult.TryAgain());
    assertThat(rig.sent(Shard.Prepare.class)).isEmpty();
  }

  @Test
  void aBatchOnOneShardNeedsNoCheck() {
    rig.ask(new Command.Batch(List.of(ON_TWO_SHARDS.getFirst(), ON_TWO_SHARDS.getFirst())));

    assertThat(rig.sent).singleElement().matches(it -> it.message() instanceof Shard.Prepare);
  }

  private void commitTheFirstBatch() {
    rig.ask(BATCH);
    answerRead(0);
    assertThat(rig.sent(Shard.Prepare.class)).isEmpty();
    answerRead(1);
    for (Shard.Prepare prepare : rig.sent(Shard.Prepare.class)) {
      rig.tell(new Shard.Voted(prepare.attempt(), prepare.part().slot(), YES, Rig.POSITION));
    }
    assertThat(rig.answers).singleElement().isInstanceOf(CommandResult.Committed.class);
  }

  private void answerRead(int index) {
    Shard.Read read = rig.sent(Shard.Read.class).get(index);
    rig.tell(new Shard.Voted(read.attempt(), read.part().slot(), YES, Rig.POSITION));
  }
}
