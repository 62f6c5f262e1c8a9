package dev.piecewise.simulator.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Crash;
import dev.piecewise.simulator.SimulatedNode;
import dev.piecewise.simulator.SimulationFailure;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Survey;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Scenes on three nodes under the ledger's load, each of which ends with the audit. */
class SimulatedStoreTest {
  private SimulatedStore store;
  private Ledger ledger;

  @BeforeEach
  void start() {
    var scenario = new Scenario();
    scenario.nodes = 3;
    scenario.shards = 3;
    scenario.rate = 100;
    scenario.drift = 0.01;
    store = SimulatedStore.inMemory(scenario, true);
    store.start();
    ledger = new Ledger(store);
    ledger.run(ofSeconds(1));
  }

  private SimulatedNode node(int id) {
    return store.simulation.node(id);
  }

  private void assertServes() {
    long before = ledger.commits;
    ledger.run(ofSeconds(1));
    ledger.audit();
    assertThat(ledger.commits - before).isGreaterThan(50);
  }

  /** Offers a light load for some time. */
  private long commitsWithin(Duration time) {
    long before = ledger.commits;
    ledger.run(time, 0.1, 0.1);
    return ledger.commits - before;
  }

  @Test
  void afterAPowerCutNodesWaitOutTheirOldLeasesAndLoseNothing() {
    store.simulation.nodes().forEach(node -> node.crash(Crash.INTACT_DISK));
    ledger.run(ofMillis(500));
    store.simulation.nodes().forEach(SimulatedNode::start);
    assertThat(commitsWithin(ofSeconds(9))).isZero();
    assertThat(commitsWithin(ofSeconds(9))).isPositive();
    assertServes();
  }

  @Test
  void killedProcessesNeedNotWait() {
    store.nodes().forEach(SimulatedNode::kill);
    ledger.run(ofMillis(500));
    store.nodes().forEach(SimulatedNode::start);
    assertThat(commitsWithin(ofSeconds(5))).isPositive();
    assertServes();
  }

  @Test
  void nothingIsServedFromDisksThatHaveAllGoneBack() {
    store.nodes().forEach(SimulatedNode::copyDisk);
    ledger.run(ofSeconds(5));
    store.nodes().forEach(node -> node.crash(Crash.OLDER_DISK));
    ledger.run(ofMillis(500));
    store.nodes().forEach(SimulatedNode::start);
    assertThat(commitsWithin(ofSeconds(30))).isZero();
  }

  @Test
  void oneWitnessMayBeLostButTwoEndTheLeases() {
    store.witnesses.node(0).crash(Crash.INTACT_DISK);
    commitsWithin(ofSeconds(12));
    assertServes();
    store.witnesses.node(1).crash(Crash.INTACT_DISK);
    assertThat(store.witnesses.run(new Survey(store.witnesses.addresses())))
        .isInstanceOf(Procedure.Failed.class);
    commitsWithin(ofSeconds(11));
    assertThat(commitsWithin(ofSeconds(2))).isZero();
    store.witnesses.node(0).start();
    assertThat(commitsWithin(ofSeconds(5))).isPositive();
    assertServes();
  }

  /** Every commit afterwards needs it, so it has caught up. */
  @ParameterizedTest
  @EnumSource(names = {"INTACT_DISK", "OLDER_DISK", "EMPTY_DISK"})
  void aNodeComesBackAndThenAnotherIsLost(Crash crash) {
    node(0).copyDisk();
    ledger.run(ofSeconds(1));
    node(0).crash(crash);
    ledger.run(ofSeconds(1));
    node(0).start();
    commitsWithin(ofSeconds(20));
    node(1).crash(Crash.FOR_GOOD);
    assertServes();
  }

  @Test
  void theOthersServeWhileALeaderIsPaused() {
    node(0).pause(ofSeconds(3));
    long before = ledger.commits;
    ledger.run(ofSeconds(2));
    assertThat(ledger.commits - before).isGreaterThan(100);
    ledger.run(ofSeconds(1));
    assertServes();
  }

  @Test
  void theAuditNoticesMoneyThatIsNotInItsBooks() {
    new SimulatedClient(store, 0, 99).send(List.of("INCR", Accounts.key(0)), _ -> {});
    assertThatThrownBy(this::assertServes)
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining(Accounts.key(0) + " holds");
  }

  @Test
  void theMonitorsSeeEachGroup() {
    var log = Log.REPLICA.at(1, ReplicaGroup.nameOf(2));
    Runnable forgery =
        () -> node(1).process().orElseThrow().send(log, log.as(Log.CLIENT), new Log.Apply(1, ""));
    store.simulation.after(ofMillis(1), forgery);
    assertThatThrownBy(this::assertServes).hasMessageContaining("applied without gaps");
  }
}
