package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.DrivenGroup.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each node may keep 512 MiB for followers and has 16 replicas. So an even share is 32 MiB, and 8
 * MiB are kept for a dead follower. Every command takes 1 MiB.
 */
class LogBudgetTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final Large COMMAND = new Large((int) MEBIBYTE - RaftEntry.SMALL_BYTES);
  private static final int BEATS_UNTIL_DEAD = 24;
  private static final int PIECES = 100;

  private final DrivenGroup group = new DrivenGroup();
  private final Node leader = group.node(0);
  private final Node follower = group.node(1);
  private final Node laggard = group.node(2);
  private final List<Node> all = List.of(leader, follower, laggard);
  private int proposed;

  private record Large(int sizeBytes) implements Log.Sized {}

  @BeforeEach
  void setBudgets() {
    for (Node node : all) {
      node.poolBytes.put(Replication.KEPT_LOG, 512 * MEBIBYTE);
      node.poolBytes.put(Replication.REPLAY_MEMORY, 16 * MEBIBYTE);
      node.replicasOnNode = 16;
    }
  }

  @Test
  void aLaggardKeepsUncommittedEntriesOnDiskAndNotInMemory() {
    laggard.cutOff = true;
    leader.propose(COMMAND, 30);
    laggard.cutOff = false;
    all.forEach(Node::boot);
    for (int round = 0; round < 5 && !leader.status().elected(); round++) {
      leader.fire(ReplicaTimer.Plain.TIMEOUT);
    }
    leader.beat(2);

    assertThat(laggard.applied).hasSize(30);
    assertThat(laggard.commandsRead).isGreaterThanOrEqualTo(29);
  }

  @Test
  void aDeadFollowerIsKeptItsShareFromTheFirstEntryOn() {
    laggard.cutOff = true;
    leader.beat(BEATS_UNTIL_DEAD);
    leader.propose(COMMAND, 50);

    assertThat(leader.commandsOnDisk()).isEqualTo(8);
    assertThat(follower.commandsOnDisk()).isEqualTo(9);
  }

  @Test
  void theSizeOfALogOutlivesARestart() {
    laggard.cutOff = true;
    leader.propose(COMMAND, 30);

    var log = new StoredLog(StoredLog.ANYWHERE, leader);
    assertThat(log.sizes().between(log.base().index(), log.lastIndex()) / MEBIBYTE).isEqualTo(30);
  }

  @Test
  void theShareShrinksWhenTheNodeGetsMoreReplicas() {
    laggard.cutOff = true;
    leader.beat(BEATS_UNTIL_DEAD);
    leader.propose(COMMAND, 50);
    leader.replicasOnNode = 64;
    leader.propose(COMMAND, 1);

    assertThat(leader.commandsOnDisk()).isEqualTo(2);
  }

  @Test
  void aLargeCommandWaitsInTheLogUntilTheNodeHasRoom() {
    follower.replicasOnNode = 256;
    follower.othersHold.put(Replication.REPLAY_MEMORY, 16 * MEBIBYTE);
    leader.propose(new Large(32 << 20), 1);
    leader.beat(1);
    assertThat(follower.applied).isEmpty();

    follower.othersHold.clear();
    follower.fire(ReplicaTimer.Plain.ROOM_AWAITED);
    assertThat(follower.applied).hasSize(1);
  }

  @Test
  void aCopyIsNotInVainThoughFarMoreThanAShareIsWrittenMeanwhile() {
    long copied = beginCopy();
    writeAndBeat(400);
    laggard.finishCopyAt(copied);
    leader.beat(4);

    assertThat(laggard.fetches).isEqualTo(1);
    assertThat(laggard.status().trusted()).isTrue();
    assertThat(leader.commandsOnDisk()).isZero();
  }

  @Test
  void aCopyThatStallsHoldsOnlyWhatTheNodesOtherLogsLeave() {
    beginCopy();
    writeAndBeat(1_000);
    assertThat(leader.commandsOnDisk()).isBetween(448L, 512L);

    follower.othersHold.put(Replication.KEPT_LOG, 400 * MEBIBYTE);
    writeAndBeat(10);
    assertThat(follower.commandsOnDisk()).isBetween(98L, 113L);

    leader.othersHold.put(Replication.KEPT_LOG, 512 * MEBIBYTE);
    writeAndBeat(10);
    assertThat(leader.commandsOnDisk()).isEqualTo(32);
  }

  @Test
  void aCopierThatDiesHoldsNoMoreThanAnyDeadFollower() {
    beginCopy();
    writeAndBeat(400);
    laggard.cutOff = true;
    leader.beat(BEATS_UNTIL_DEAD + 1);

    // Of the room for eight, the entries that demote the copier take a little.
    assertThat(leader.commandsOnDisk()).isEqualTo(7);
    assertThat(follower.commandsOnDisk()).isEqualTo(7);
  }

  @Test
  void afterACopyInVainWritesAreSlowedUntilTheNextHasEnded() {
    copyInVain();
    long copied = leader.status().applied();
    serveCopy(PIECES);
    assertThat(leader.status().applied() - copied).isBetween(200L, 300L);
    laggard.finishCopyAt(copied);
    leader.beat(10);

    assertThat(laggard.fetches).isEqualTo(2);
    assertThat(laggard.status().trusted()).isTrue();
    assertThat(follower.applied.subList(100, follower.applied.size()))
        .isEqualTo(IntStream.range(0, proposed).mapToObj(LogBudgetTest::numbered).toList());
  }

  @Test
  void aCopierThatDiesSlowsNoMoreWrites() {
    copyInVain();
    serveCopy(10);
    assertThat(waiting()).isPositive();
    laggard.cutOff = true;
    leader.beat(4);

    assertThat(waiting()).isZero();
  }

  @Test
  void aCopierThatAsksForOnePieceAgainAndAgainSlowsNoMoreWrites() {
    copyInVain();
    serveCopy(10);
    assertThat(waiting()).isPositive();
    IntStream.range(0, BEATS_UNTIL_DEAD).forEach(_ -> servePiece(9));

    assertThat(waiting()).isZero();
  }

  @Test
  void aCopierThatRestartsSlowsNoMoreWrites() {
    copyInVain();
    serveCopy(10);
    assertThat(waiting()).isPositive();
    laggard.boot();
    serveCopy(10);

    assertThat(waiting()).isZero();
  }

  @Test
  void aCopyThatBeginsAgainWithItsLogIntactSlowsNothing() {
    beginCopy();
    serveCopy(20);
    serveCopy(20);

    assertThat(waiting()).isZero();
  }

  private void copyInVain() {
    long copied = beginCopy();
    serveCopy(PIECES);
    assertThat(waiting()).isZero();
    laggard.finishCopyAt(copied);
    leader.beat(1);
    assertThat(laggard.fetches).isEqualTo(2);
  }

  private void serveCopy(int pieces) {
    IntStream.range(0, pieces).forEach(this::servePiece);
  }

  /** It takes a beat, in which 10 MiB are proposed. */
  private void servePiece(int piece) {
    Bytes from = piece == 0 ? Bytes.EMPTY : Bytes.ofLong(piece);
    leader.take(new Log.SnapshotChunkSent(leader.leadership, 2, from, leader.status().applied()));
    IntStream.range(0, 10).forEach(_ -> leader.propose(numbered(proposed++), 1));
    leader.beat(1);
  }

  private static Large numbered(int number) {
    return new Large(COMMAND.sizeBytes() - number);
  }

  private long waiting() {
    return 100 + proposed - leader.status().applied();
  }

  /** Returns the position of the copy. */
  private long beginCopy() {
    writeAndBeat(100);
    laggard.bootEmpty();
    leader.beat(2);
    assertThat(laggard.fetches).isEqualTo(1);
    return leader.status().applied();
  }

  private void writeAndBeat(int commands) {
    for (int count = 0; count < commands; count++) {
      leader.propose(COMMAND, 1);
      leader.beat(1);
    }
  }
}
