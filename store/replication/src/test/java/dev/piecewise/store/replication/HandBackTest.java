package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B202. The preferred leader keeps up, but is away whenever it is handed the lead. */
class HandBackTest {
  private final DrivenGroup group = new DrivenGroup();

  @Test
  void eachAttemptThatFailsDoublesTheWaitUntilOneSucceeds() {
    deposeThePreferred();
    group.node(0).missesHandovers = true;
    var waits = new ArrayList<Integer>();
    for (int attempt = 0; attempt < 4; attempt++) {
      waits.add(beatsUntilHandBack());
      group.node(1).fire(ReplicaTimer.Plain.TIMEOUT);
    }
    assertThat(waits.subList(1, 4)).containsExactly(20, 40, 80);

    group.node(0).missesHandovers = false;
    beatsUntilHandBack();
    assertThat(group.leader()).contains(group.node(0));
    deposeThePreferred();

    assertThat(beatsUntilHandBack()).isEqualTo(waits.getFirst());
  }

  @Test
  void suspicionsThatTheNextHeartbeatRefutesDoNotRestartTheWait() {
    deposeThePreferred();
    for (int stall = 0; stall < 10 && group.node(1).status().elected(); stall++) {
      group.node(1).suspect(0);
      group.node(1).beat(4);
    }
    assertThat(group.leader()).contains(group.node(0));
  }

  private void deposeThePreferred() {
    group.node(0).cutOff = true;
    List.of(2, 1).forEach(id -> group.node(id).fire(ReplicaTimer.Plain.TIMEOUT));
    group.node(0).cutOff = false;
  }

  private int beatsUntilHandBack() {
    int beats = 0;
    for (; group.node(1).status().elected() && beats < 1_000; beats++) {
      group.node(1).beat(1);
    }
    return beats;
  }
}
