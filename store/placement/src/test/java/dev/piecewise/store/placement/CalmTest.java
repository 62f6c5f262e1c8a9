package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 has joined, and the directory elects a leader before that node has started. */
class CalmTest {
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);

  private final DrivenDirectory directory =
      new DrivenDirectory(3, List.of(FOUNDERS, FOUNDERS, FOUNDERS, FOUNDERS), Optional.of(30));

  @BeforeEach
  void join() {
    directory.dead.add(3);
    directory.ask(new TopologyChange.Join(new ClusterMember.Addresses("client", "peer"), true));
  }

  @Test
  void theNodeGetsItsShareAtOnce() {
    electAndStart();
    assertThat(directory.topology().hasReplicasOn(3)).isTrue();
  }

  @Test
  void aLaterMoveStillKeepsTheBalancerStill() {
    directory.ask(new TopologyChange.Move(0, FOUNDERS));
    electAndStart();
    assertThat(directory.topology().hasReplicasOn(3)).isFalse();
  }

  private void electAndStart() {
    directory.elect();
    directory.dead.clear();
    directory.pass(5);
  }
}
