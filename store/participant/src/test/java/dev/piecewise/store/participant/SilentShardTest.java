package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many attempts are in doubt between two shards that cannot reach each other. */
class SilentShardTest {
  private static final int ATTEMPTS = 500;

  private final ParticipantSettings settings = ParticipantSettings.production(Duration.ofHours(1));
  private final SimulatedStore store = new SimulatedStore(2, Map.of(), settings);
  private final Simulation simulation = store.simulation;

  @Test
  void fewQuestionsArePutUntilOneIsAnsweredAndThenAllAre() {
    simulation.cutLinks.add(Set.of(0, 1));
    IntStream.range(0, ATTEMPTS).forEach(this::prepare);
    simulation.runFor(Duration.ofSeconds(1));
    int periods = 3;
    int replicas = 3;
    assertThat(simulation.sent(PeerShard.QueryVote.class))
        .isPositive()
        .isLessThanOrEqualTo(2L * periods * replicas * settings.patience().openQuestions());

    simulation.cutLinks.clear();
    simulation.runFor(Duration.ofMillis(500));
    assertThat(simulation.marked("resolved to commit")).isEqualTo(2L * ATTEMPTS);
  }

  private void prepare(int number) {
    List<Op> ops =
        List.of(new Op.Add(Bytes.of("{a}" + number), 1), new Op.Add(Bytes.of("{b}" + number), 1));
    List<Subtransaction> parts = store.cut(Optional.empty(), ops);
    var attemptId = new AttemptId(0, 0, number);
    List<Integer> slots = parts.stream().map(Subtransaction::slot).toList();
    for (Subtransaction subtransaction : parts) {
      int shard = store.shardOf(subtransaction.ops().getFirst().key());
      var prepare =
          new Shard.Prepare(
              attemptId, new TransactionAge(0, 0), slots, subtransaction, SimulatedStore.SELF);
      simulation.contextOf(SimulatedStore.SELF).send(Shard.at(shard, shard), prepare);
    }
  }
}
