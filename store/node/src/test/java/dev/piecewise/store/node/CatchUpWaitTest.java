package dev.piecewise.store.node;

import static dev.piecewise.store.contracts.log.Log.NOBODY;
import static dev.piecewise.store.node.CatchUpWait.isBehind;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.replication.Membership;
import dev.piecewise.store.replication.RecoveryHistory;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CatchUpWaitTest {
  private enum State {
    TRUSTED,
    SUSPECT,
    REFILLING,
    FETCHING
  }

  @Test
  void clientsWaitForAReplayEvenIfItHasMadeTheReplicaLoseItsLeader() {
    assertThat(isBehind(replica(State.SUSPECT, NOBODY, 100, 900))).isTrue();
  }

  @Test
  void andUntilALeaderHasSentWhatTheReplicaMissed() {
    assertThat(isBehind(replica(State.SUSPECT, 1, 900, 900))).isTrue();
    assertThat(isBehind(replica(State.TRUSTED, 1, 900, 900))).isFalse();
  }

  @Test
  void butNotForAnElectionOrACopy() {
    assertThat(isBehind(replica(State.SUSPECT, NOBODY, 100, 100))).isFalse();
    assertThat(isBehind(replica(State.REFILLING, 1, 100, 900))).isFalse();
    assertThat(isBehind(replica(State.FETCHING, 1, 100, 900))).isFalse();
  }

  /** Its log has a mark, and then a thousand commands. */
  private static ReplicaStatus replica(State state, int leader, long applied, long committed) {
    return new ReplicaStatus(
        0,
        1,
        false,
        false,
        leader,
        state == State.TRUSTED,
        state == State.REFILLING,
        false,
        false,
        false,
        List.of(),
        List.of(),
        state == State.FETCHING,
        false,
        new Membership(List.of(0, 1, 2), List.of(), 0),
        0,
        List.of(),
        RecoveryHistory.NONE,
        Optional.empty(),
        0,
        committed + 1,
        1_001,
        1_001,
        1,
        0,
        applied,
        1_000);
  }
}
