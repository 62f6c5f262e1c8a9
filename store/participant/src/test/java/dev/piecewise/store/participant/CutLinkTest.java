package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two shards on three nodes. Their leaders, on nodes 0 and 1, cannot reach each other. */
class CutLinkTest {
  private static final Ref<Shard.Reply> COORDINATOR = Shard.CLIENT.at(9);
  private static final List<Subtransaction> PARTS =
      List.of(
          Subtransaction.of(new Op.Add(Bytes.of("b"), 1)),
          Subtransaction.of(new Op.Add(Bytes.of("a"), 1)));

  private final Simulation simulation = new Simulation(Pace.STEADY);
  private final List<Participant> leaders = new ArrayList<>();
  private final List<SteadyTable> tables = new ArrayList<>();

  @BeforeEach
  void found() {
    ShardMap map = ShardMap.even(List.of(List.of(0, 1, 2), List.of(1, 2, 0)));
    simulation.add((_, _) -> {}, COORDINATOR, List.of(Shard.CLIENT));
    for (int shard = 0; shard < 2; shard++) {
      for (int node = 0; node < 3; node++) {
        Ref<?> address = Shard.at(node, shard);
        var replica =
            new Participant(map, shard, ParticipantSettings.production(Duration.ofHours(1)));
        simulation.add(replica, address, Participant.INTERFACES);
        if (node == shard) {
          leaders.add(replica);
          tables.add(new SteadyTable(Map.of()));
          simulation.add(tables.getLast(), address.as(Table.REPLICA), List.of(Table.REPLICA));
        } else {
          replica.receive(new Table.BecameFollower(shard), simulation.contextOf(address));
        }
      }
    }
    simulation.cutLinks.add(Set.of(0, 1));
  }

  @Test
  void anAttemptThatReachedOneShardIsAborted() {
    prepare(0);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(leaders).allMatch(leader -> leader.status().undecided() == 0);
    assertThat(simulation.marked("resolved to abort")).isOne();
  }

  @Test
  void anAttemptWithAllItsVotesIsCommitted() {
    prepare(0);
    prepare(1);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.marked("resolved to commit")).isEqualTo(2);
  }

  private void prepare(int shard) {
    Context coordinator = simulation.contextOf(COORDINATOR);
    List<Integer> slots = PARTS.stream().map(Subtransaction::slot).toList();
    coordinator.send(
        Shard.at(shard, shard),
        new Shard.Prepare(
            new AttemptId(0, 0, 0),
            new TransactionAge(0, 0),
            slots,
            PARTS.get(shard),
            COORDINATOR));
  }
}
