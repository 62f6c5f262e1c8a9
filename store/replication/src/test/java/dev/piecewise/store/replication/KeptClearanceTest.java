package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two replicas restart while the third stays away. */
class KeptClearanceTest {
  private static final List<Integer> RESTARTED = List.of(0, 1);
  private static final int ABSENT = 2;
  private static final Log.TrustSince FIRST = new Log.TrustSince(1);
  private static final Log.TrustSince SECOND = new Log.TrustSince(2);

  private final DrivenGroup group = new DrivenGroup();

  @BeforeEach
  void restartBesideAnAbsentMember() {
    tell(FIRST);
    group.node(0).propose("before", 1);
    group.node(ABSENT).cutOff = true;
    restart();
  }

  @Test
  void provedStartsElectALeader() {
    tell(FIRST);

    assertServes();
  }

  @Test
  void aProofAfterAnUnprovedStartDoesNot() {
    tell(SECOND);
    restart();
    tell(SECOND);

    assertThat(group.leader()).isEmpty();
  }

  @Test
  void anOperatorsWordCountsOnlyWhereAVoterIsAbsentAndOutlastsAProvedStart() {
    tell(SECOND);
    tell(new Log.DiskVouched(List.of(7)));
    assertThat(group.leader()).isEmpty();

    tell(new Log.DiskVouched(List.of(ABSENT)));
    restart();
    tell(SECOND);

    assertServes();
  }

  @Test
  void itIsNoHelpToALogThatHasGoneBack() {
    tell(SECOND);
    group.node(1).take(new Log.DiskRolledBack());
    tell(new Log.DiskVouched(List.of(ABSENT)));

    assertThat(group.leader()).isEmpty();
  }

  private void restart() {
    RESTARTED.forEach(id -> group.node(id).cutOff = true);
    RESTARTED.forEach(id -> group.node(id).boot());
    RESTARTED.forEach(id -> group.node(id).cutOff = false);
  }

  private void tell(Log.Request word) {
    RESTARTED.forEach(id -> group.node(id).take(word));
    group.run();
  }

  private void assertServes() {
    DrivenGroup.Node leader = group.leader().orElseThrow();
    leader.propose("after", 1);
    assertThat(leader.applied).containsExactly("before", "after");
  }
}
