package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Log;
import org.junit.jupiter.api.Test;

/** Replicas are told that their disks have gone back, and restart before any leader sees them. */
class RolledBackDiskTest {
  private final DrivenGroup group = new DrivenGroup();

  @Test
  void twoOfThreeElectNobody() {
    rollBack(1, 2);
    group.restartAll();
    assertThat(group.leader()).isEmpty();
  }

  @Test
  void oneIsBroughtUpToDateAndThenCountsInFull() {
    rollBack(1);
    group.restartAll();
    assertThat(group.leader()).isPresent();

    rollBack(2);
    group.restartAll();
    assertThat(group.leader()).isPresent();
  }

  @Test
  void aReplicaThatALeaderHasClearedSinceItsStartIsNotLost() {
    group.node(1).take(new Log.DiskRolledBack());
    rollBack(2);
    group.restartAll();
    assertThat(group.leader()).isPresent();
  }

  private void rollBack(int... nodes) {
    for (int id : nodes) {
      DrivenGroup.Node node = group.node(id);
      node.cutOff = true;
      node.boot();
      node.take(new Log.DiskRolledBack());
      node.cutOff = false;
    }
  }
}
