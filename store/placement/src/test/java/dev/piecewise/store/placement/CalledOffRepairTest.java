package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 has died, and its replica is being copied to node 0. */
class CalledOffRepairTest {
  private final DrivenDirectory directory = new DrivenDirectory(4, List.of(List.of(1, 2, 3)));

  @BeforeEach
  void beginRepair() {
    directory.movesEnd = false;
    directory.dead.add(3);
    directory.pass(REPAIR_SECONDS + 3);
    assertThat(directory.hostsOf(0)).containsExactly(1, 2, 3, 0);
  }

  private void letNodeReturn() {
    directory.dead.clear();
    directory.pass(2);
    directory.movesEnd = true;
    directory.pass(3);
  }

  @Test
  void itKeepsTheReplicaIfItReturns() {
    letNodeReturn();
    assertThat(directory.hostsOf(0)).containsExactly(1, 2, 3);
  }

  @Test
  void butNotIfItHasBeenDrained() {
    directory.ask(new TopologyChange.Drain(3));
    letNodeReturn();
    assertThat(directory.hostsOf(0)).containsExactly(1, 2, 0);
  }
}
