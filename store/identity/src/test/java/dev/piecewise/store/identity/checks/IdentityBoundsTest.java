package dev.piecewise.store.identity.checks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.lease.IdentityStatus.State;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.Mark;
import dev.piecewise.store.identity.quorum.Witness;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Moment;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renew;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How long things take, and how far the stated limits reach, on the checks' own clock. */
class IdentityBoundsTest {
  /** The machines only note marks in it. */
  private final Context step =
      (Context)
          java.lang.reflect.Proxy.newProxyInstance(
              Context.class.getClassLoader(), new Class<?>[] {Context.class}, (_, _, _) -> null);

  private final OneNodeCluster cluster = new OneNodeCluster();
  private final Host node = cluster.deployment.host("process");

  @BeforeEach
  void serve() {
    cluster.found(3, node, step);
    pass(15);
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.waitUpTo(1, step);
      cluster.settle(step);
    }
  }

  private int secondsUntil(State state) {
    cluster.settle(step);
    int seconds = 0;
    for (; node.status().state() != state; seconds++) {
      assertTrue(seconds < 60, () -> "it is still " + node.status());
      pass(1);
    }
    return seconds;
  }

  private DiskVerdict verdictOn(Map<Bytes, Object> disk) {
    cluster.start(node, disk, step);
    secondsUntil(State.SERVING);
    return node.status().verdict();
  }

  private List<Host> witnesses() {
    return cluster.deployment.running(Witness.class);
  }

  @Test
  void aKilledProcessIsFollowedAtOnce() {
    cluster.start(node, node.durable, step);
    assertEquals(0, secondsUntil(State.SERVING));
    assertEquals(DiskVerdict.CURRENT, node.status().verdict());
  }

  @Test
  void aSilentWitnessCostsARestartOneSecond() {
    witnesses().getFirst().isPaused = true;
    cluster.start(node, node.durable, step);
    assertEquals(1, secondsUntil(State.SERVING));
  }

  @Test
  void anOrderlyStopSparesTheWaitAfterAReboot() {
    Epoch before = node.status().epoch();
    cluster.deployment.tell(node, new IdentityControl.Stop());
    assertEquals(0, secondsUntil(State.SERVING));
    assertTrue(node.status().epoch().isAfter(before));
  }

  @Test
  void aRebootAfterACrashWaitsForTheSilence() {
    cluster.reboot(node, step);
    assertEquals(12, secondsUntil(State.SERVING));
  }

  @Test
  void aNodeThatReachesOneWitnessServesForTenSeconds() {
    node.cutFrom.addAll(cluster.witnesses().subList(0, 2));
    assertEquals(10, secondsUntil(State.LAPSED));
    pass(20);
    node.cutFrom.pollFirst();
    assertEquals(1, secondsUntil(State.SERVING));
  }

  @Test
  void aSnapshotOfTheLastSecondPasses() {
    Map<Bytes, Object> snapshot = node.durable;
    pass(1);
    assertEquals(DiskVerdict.CURRENT, verdictOn(snapshot));
  }

  @Test
  void aSnapshotOfTwoSecondsAgoIsOld() {
    Map<Bytes, Object> snapshot = node.durable;
    pass(2);
    assertEquals(DiskVerdict.OLD, verdictOn(snapshot));
  }

  @Test
  void aSnapshotPassesForNoLongerThanTheLeaseOfANodeThatIsCutOff() {
    Map<Bytes, Object> snapshot = node.durable;
    pass(1);
    node.cutFrom.addAll(cluster.witnesses());
    assertEquals(10, secondsUntil(State.LAPSED));
    node.cutFrom.clear();
    assertEquals(DiskVerdict.CURRENT, verdictOn(snapshot));
  }

  @Test
  void twoWitnessesThatGoBackWithTheDiskAreFoundOutByTheThird() {
    Map<Bytes, Object> snapshot = node.durable;
    List<Host> two = witnesses().subList(0, 2);
    List<Map<Bytes, Object>> before = two.stream().map(witness -> witness.durable).toList();
    pass(5);
    for (int index = 0; index < two.size(); index++) {
      two.get(index).durable = before.get(index);
      cluster.crashWitness(two.get(index).name, step);
    }
    assertEquals(DiskVerdict.OLD, verdictOn(snapshot));
  }

  @Test
  void witnessesThatHaveAllGoneBackVouchForNoDisk() {
    List<Map<Bytes, Object>> before = witnesses().stream().map(witness -> witness.durable).toList();
    pass(5);
    cluster.expectLossAtTheWitnesses();
    for (int index = 0; index < before.size(); index++) {
      Host witness = witnesses().get(index);
      witness.durable = before.get(index);
      cluster.crashWitness(witness.name, step);
    }
    assertEquals(DiskVerdict.UNVOUCHED, verdictOn(node.durable));
  }

  @Test
  void aProcessThatWasPutBackWithItsMemoryEndsAtItsNextRenewal() {
    IdentityStatus status = node.status();
    var later = new Mark(status.epoch(), status.row().mark().count() + 5);
    var renew = new Renew(0, status.epoch(), later, "home", List.of(0L), new Moment(0, 0));
    var call = new Call(0, OneNodeCluster.FOUNDING.id(), status.set(), renew);
    cluster.deployment.tell(
        witnesses().getFirst(),
        new WitnessLink.Incoming(call, WitnessLink.CONNECTION.at(0, "twin")));
    pass(1);
    assertTrue(node.status().epoch().isAfter(status.epoch()));
    assertEquals(DiskVerdict.OLD, node.status().verdict());
  }

  /** B680. */
  @Test
  void aCopyFromBeforeARecoveryIsStillADrillAndItsRecoveryLeavesTheOriginalAlone() {
    Map<Bytes, Object> before = node.durable;
    cluster.recover(Optional.of(node), step);
    pass(15);
    Host copy = cluster.deployment.host("copy");
    cluster.startDrill(copy, before, step);
    pass(2);
    assertEquals(State.DRILL, copy.status().state());

    cluster.recover(Optional.of(copy), step);
    pass(30);
    assertEquals(State.SERVING, node.status().state());
  }
}
