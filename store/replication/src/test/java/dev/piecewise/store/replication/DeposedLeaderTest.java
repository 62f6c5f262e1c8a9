package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.replication.DrivenGroup.Node;
import org.junit.jupiter.api.Test;

/** A leader that missed its own deposition holds no election, so no rule of elections stops it. */
class DeposedLeaderTest {
  private final DrivenGroup group = new DrivenGroup();
  private final Node deposed = group.node(0);
  private final Node successor = group.node(1);
  private final Node other = group.node(2);

  @Test
  void itCommitsNothingWithTwoMembersThatLostTheLogsOfItsSuccessor() {
    deposed.cutOff = true;
    other.fire(ReplicaTimer.Plain.TIMEOUT);
    successor.fire(ReplicaTimer.Plain.TIMEOUT);
    successor.propose("acknowledged", 1);
    assertThat(successor.applied).containsExactly("acknowledged");

    successor.bootEmpty();
    other.bootEmpty();
    deposed.cutOff = false;
    deposed.propose("in its place", 1);
    deposed.beat(3);

    assertThat(other.status().stored()).as("the old leader has reached the others").isEqualTo(1);
    assertThat(deposed.applied).isEmpty();
  }
}
