package dev.piecewise.simulator.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Ref;
import dev.piecewise.simulator.Network;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.placement.HealthMonitor;
import dev.piecewise.store.placement.LeadDelay;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leads follow health, on five nodes under the ledger's load. */
class SlowNodeScenesTest {
  private static final Network.Trouble FAR = new Network.Trouble(ofMillis(50), 0, 0);

  private SimulatedStore store;
  private Ledger ledger;

  @BeforeEach
  void start() {
    var scenario = new Scenario();
    scenario.shards = 5;
    scenario.rate = 20;
    store = SimulatedStore.inMemory(scenario, false);
    store.start();
    ledger = new Ledger(store);
    ledger.run(ofSeconds(10));
  }

  @AfterEach
  void audit() {
    ledger.audit();
  }

  private List<ReplicaStatus> ledBy(int node) {
    return store.founding.groups().stream()
        .map(group -> Log.REPLICA.at(node, ReplicaGroup.nameOf(group.id())))
        .flatMap(address -> inspect(address, Replica.class).stream())
        .map(Replica::status)
        .filter(ReplicaStatus::elected)
        .toList();
  }

  private <T> Optional<T> inspect(Ref<?> address, Class<T> type) {
    return store.simulation.node(address.node()).process().orElseThrow().inspect(address, type);
  }

  private Optional<LeadDelay> slownessOf(int node) {
    return inspect(HealthMonitor.at(node), HealthMonitor.class).orElseThrow().slowness();
  }

  private void assertNoneIsSlowFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      ledger.run(ofSeconds(1));
      assertThat(store.nodes()).allMatch(node -> slownessOf(node.id).isEmpty());
    }
  }

  @Test
  void aFarNodeLosesItsLeadsAndTheDirectorysUntilItIsNearAgain() {
    assertThat(ledBy(0)).hasSize(2);
    store.simulation.network.trouble(0, FAR);
    ledger.run(ofSeconds(5));
    for (int second = 0; second < 40; second++) {
      assertThat(ledBy(0)).isEmpty();
      ledger.run(ofSeconds(1));
    }
    assertThat(slownessOf(0).orElseThrow().largestPart()).isEqualTo(LeadDelay.Part.NETWORK);
    assertThat(store.nodes()).filteredOn(node -> slownessOf(node.id).isPresent()).hasSize(1);

    store.simulation.network.calm(0);
    ledger.run(ofSeconds(35));
    assertThat(ledBy(0)).hasSize(2);
  }

  @Test
  void noneIsSlowWhileAllAreFar() {
    store.nodes().forEach(node -> store.simulation.network.trouble(node.id, FAR));
    assertNoneIsSlowFor(20);
  }

  @Test
  void norAfterAPause() {
    store.simulation.node(1).pause(ofSeconds(4));
    assertNoneIsSlowFor(12);
  }
}
