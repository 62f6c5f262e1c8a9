package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class MovedFounderTest {
  /** B2013. The leader has the founder's new address from its own description. */
  @Test
  void anAddressThatOnlyTheNodesLackIsLoggedOnce() {
    var directory = new DrivenDirectory(3, List.of(List.of(0, 1, 2)));
    directory.moved.add(1);

    directory.pass(3);

    assertThat(directory.topology().since(ShardMap.FOUNDING).members())
        .extracting(ClusterMember::id)
        .containsExactly(1);
    assertThat(directory.topology().epoch()).isEqualTo(ShardMap.FOUNDING + 1);
  }
}
