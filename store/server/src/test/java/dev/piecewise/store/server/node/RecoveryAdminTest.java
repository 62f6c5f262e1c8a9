package dev.piecewise.store.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Member.Presence;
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
    assertThat(RecoveryAdmin.holdersIn(new Chart(1, members, List.of())))
        .containsExactly(1, 3, 0, 2);
  }

  private static Member holder(int id, Presence presence) {
    return new Member(id, 1, new Member.Addresses("", ""), Member.Role.HOLDER, presence);
  }
}
