package dev.piecewise.store.server.generation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.server.generation.NodeLease.Quorum;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeLeaseTest {
  private static final List<Integer> PEERS = List.of(1, 2, 3, 4);

  private long nowMillis;
  private final NodeLease lease = new NodeLease(() -> nowMillis);
  private final ProcessFence fence = lease.fence();

  @BeforeEach
  void start() {
    fence.onOwnMark(new DiskMark(0, 5, 11, 0));
    lease.onWitnessRead(fence.tick());
  }

  /** B368. */
  @Test
  void afterAPausePeersProveNothingAndNorDoesAReadFromBeforeIt() {
    long slowRead = fence.tick();
    nowMillis += NodeLease.VALIDITY.toMillis();
    assertActs(false);
    hear(Quorum.ALL, PEERS);
    assertActs(false);
    lease.onWitnessRead(slowRead);
    hear(Quorum.ALL, PEERS);
    assertActs(false);
    assertThat(lease.awaitsProof()).isTrue();

    lease.onWitnessRead(fence.tick());
    assertActs(true);
  }

  @Test
  void aLaterStartThatAPeerReportsMustBePutToTheWitness() {
    fence.onStartReported(5);
    assertActs(true);
    long slowRead = nowMillis++;
    fence.onStartReported(6);
    lease.onWitnessRead(slowRead);
    hear(Quorum.ALL, PEERS);
    lease.resume();
    assertActs(false);

    lease.onWitnessRead(fence.tick());
    fence.onStartReported(6);
    assertActs(true);
  }

  @Test
  void resumeEndsADoubtButNotAReplacement() {
    nowMillis += NodeLease.VALIDITY.toMillis();
    hear(Quorum.ALL, PEERS);
    lease.resume();
    assertActs(true);

    fence.onStartOnRecord(0, 6);
    fence.onPeerStarted();
    fence.onStartReported(6);
    lease.resume();
    assertActs(false);
  }

  /** The rest of B238. */
  @Test
  void withoutAWitnessALeaseTakesHalfOfThePeersAndAfterAPauseAll() {
    for (int second = 0; second < 3; second++) {
      nowMillis += 1_000;
      hear(Quorum.HALF, List.of(1));
    }
    assertThat(lease.isHeld()).isFalse();
    assertThat(lease.awaited()).containsExactly(2, 3, 4);
    hear(Quorum.HALF, List.of(1, 2));
    assertActs(true);

    nowMillis += NodeLease.VALIDITY.toMillis();
    hear(Quorum.HALF, List.of(1, 2, 3));
    assertActs(false);
    hear(Quorum.HALF, PEERS);
    assertActs(true);
  }

  /** B381. */
  @Test
  void aNodeThatHoldsNoReplicasNeedsMoreThanHalf() {
    for (int second = 0; second < 3; second++) {
      nowMillis += 1_000;
      hear(Quorum.MOST, List.of(1, 2));
    }
    assertThat(lease.isHeld()).isFalse();
    hear(Quorum.MOST, List.of(1, 2, 3));
    assertThat(lease.isHeld()).isTrue();
  }

  /** B386. */
  @Test
  void withoutAWitnessPeersDoNotRefuteAPeersReport() {
    fence.onStartReported(6);
    hear(Quorum.HALF, PEERS);
    assertActs(false);
  }

  /** B373. */
  @Test
  void aSlowWitnessNeitherHidesTheWaitNorUndoesResume() {
    readSlowlyWithoutOnePeer();
    assertThat(lease.awaited()).containsExactly(4);
    lease.resume();
    readSlowlyWithoutOnePeer();
    nowMillis += 1_000;
    assertActs(true);
  }

  private void readSlowlyWithoutOnePeer() {
    for (int read = 0; read < 2; read++) {
      long began = fence.tick();
      nowMillis += 2_000;
      hear(Quorum.ALL, List.of(1, 2, 3));
      lease.onWitnessRead(began);
    }
  }

  private void hear(Quorum quorum, List<Integer> answering) {
    long asked = fence.tick();
    lease.onPeersAsked(PEERS, quorum, asked);
    answering.forEach(peer -> lease.onPeerAnswered(peer, asked));
  }

  private void assertActs(boolean acts) {
    assertThat(List.of(lease.isHeld(), fence.isClear(), fence.mayReplicate(0))).containsOnly(acts);
  }
}
