package dev.piecewise.simulator.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import java.util.List;
import org.junit.jupiter.api.Test;

class FiveReplicasTest {
  @Test
  void twoOfSevenNodesAreLostAtOnceAndAllIsServedAndRepaired() {
    var scenario = new Scenario();
    scenario.nodes = 7;
    scenario.shards = 4;
    scenario.replicas = 5;
    scenario.rate = 20;
    SimulatedStore store = SimulatedStore.inMemory(scenario, true);
    store.start();
    var ledger = new Ledger(store);
    ledger.run(ofSeconds(2));

    store.simulation.node(0).crash(Crash.FOR_GOOD);
    store.simulation.node(1).crash(Crash.FOR_GOOD);
    long before = ledger.commits;
    ledger.run(ofSeconds(5));
    assertThat(ledger.commits - before).isGreaterThan(60);

    ledger.run(ofSeconds(45), 0.1, 0.1);
    ledger.audit();
    Topology topology =
        store
            .simulation
            .node(2)
            .process()
            .flatMap(it -> it.inspect(DirectoryProtocol.HOST.at(2), NodeAgent.class))
            .orElseThrow()
            .status()
            .topology();
    assertThat(topology.groups())
        .allSatisfy(it -> assertThat(it.hosts()).hasSameElementsAs(List.of(2, 3, 4, 5, 6)));
  }
}
