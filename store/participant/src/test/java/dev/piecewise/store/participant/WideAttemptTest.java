package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read of 96 shards, whose coordinator is too far behind to send its decision. */
class WideAttemptTest {
  private static final int SHARDS = 96;
  private static final int QUESTIONS = SHARDS * (SHARDS - 1);

  private final SimulatedStore store =
      new SimulatedStore(SHARDS, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
  private final Simulation simulation = store.simulation;
  private final List<Subtransaction> parts =
      store.cut(
          Optional.empty(),
          IntStream.range(0, 2_000).<Op>mapToObj(it -> new Op.Get(Bytes.of("k" + it))).toList());

  @Test
  void itsPartsWaitLongerBeforeTheyAllAskEachOther() {
    prepare();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(simulation.sent(PeerShard.QueryVote.class)).isZero();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.marked("resolved to commit")).isEqualTo(SHARDS);
  }

  @Test
  void theyAreSlowToRepeatManyQuestions() {
    for (int node = 0; node < SHARDS; node++) {
      for (int other = 0; other < node; other++) {
        simulation.cutLinks.add(Set.of(node, other));
      }
    }
    prepare();
    for (int step = 0; step < 300 && simulation.sent(PeerShard.QueryVote.class) == 0; step++) {
      simulation.runFor(Duration.ofMillis(10));
    }
    simulation.runFor(Duration.ofMillis(200));
    // Each question goes to three replicas.
    assertThat(simulation.sent(PeerShard.QueryVote.class)).isEqualTo(3 * QUESTIONS);
  }

  @Test
  void newLeadersAskAboutOneWideAttemptAtATime() {
    leaveFiveToNewLeaders(true);

    assertThat(simulation.sent(PeerShard.QueryVote.class)).isEqualTo(3 * QUESTIONS);
    simulation.cutLinks.clear();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(simulation.marked("resolved to commit")).isEqualTo(5 * SHARDS);
  }

  @Test
  void andAboutTheNextAsSoonAsThatIsDecided() {
    var askedAbout = new HashMap<Ref<?>, Set<AttemptId>>();
    simulation.onlooker =
        (shard, message) -> {
          if (message instanceof PeerShard.QueryVote question
              && askedAbout.computeIfAbsent(shard, _ -> new HashSet<>()).add(question.attempt())) {
            assertThat(simulation.markedBy(shard, "resolved to commit"))
                .as("the earlier attempts that %s has decided", shard)
                .isEqualTo(askedAbout.get(shard).size() - 1);
          }
        };
    leaveFiveToNewLeaders(false);

    assertThat(askedAbout).hasSize(SHARDS);
    assertThat(simulation.sent(PeerShard.QueryVote.class)).isEqualTo(5 * 3 * QUESTIONS);
    assertThat(simulation.marked("resolved to commit")).isEqualTo(5 * SHARDS);
  }

  private void leaveFiveToNewLeaders(boolean cutOff) {
    for (int number = 0; number < 5; number++) {
      prepare(new AttemptId(0, 0, number));
    }
    simulation.runFor(Duration.ofMillis(500));
    for (int shard = 0; shard < SHARDS; shard++) {
      for (int other = 0; cutOff && other < shard; other++) {
        simulation.cutLinks.add(Set.of(shard, other));
      }
      var table = Shard.at(shard, shard).as(Table.REPLICA);
      store.tables.get(shard).beginNextReign(simulation.contextOf(table));
    }
    simulation.runFor(Duration.ofMillis(200));
  }

  private void prepare() {
    prepare(new AttemptId(0, 0, 0));
  }

  private void prepare(AttemptId attemptId) {
    assertThat(parts).hasSize(SHARDS);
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
