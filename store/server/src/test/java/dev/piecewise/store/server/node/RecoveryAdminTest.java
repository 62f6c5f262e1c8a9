package dev.piecewise.store.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterMember.Presence;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryAdminTest {
  @Test
  void aLostDirectoryIsOfferedNodesThatWereAbsentLast() {
    var members =
        List.of(
            holder(0, Presence.RETURNED),
            holder(1, Presence.STEADY),
            holder(2, Presence.ABSENT),
            holder(3, Presence.STEADY));
    assertThat(RecoveryAdmin.holdersIn(new Topology(1, members, List.of())))
        .containsExactly(1, 3, 0, 2);
  }

  private static ClusterMember holder(int id, Presence presence) {
    return new ClusterMember(
        id, 1, new ClusterMember.Addresses("", ""), ClusterMember.Role.HOLDER, presence);
  }
}
