package dev.piecewise.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.cluster.ForcedRecovery.Loss;
import dev.piecewise.store.server.node.RecoveryState.GroupHosts;
import dev.piecewise.store.server.node.RecoveryState.ReplicaLog;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard is moving from nodes 0, 1 and 2 to 0, 3 and 4, and nodes 3 and 4 are lost. */
class SurvivingReplicasTest {
  private static final List<Integer> OLD = List.of(0, 1, 2);
  private static final List<Integer> NEW = List.of(0, 3, 4);

  @Test
  void beforeTheJointConfigurationTheOldMembersNeedNoHelp() {
    assertThat(survivors(OLD, List.of()).mayRecoverByItself()).isTrue();
    assertThat(survivors(OLD, List.of()).loss()).isEqualTo(Loss.NONE_EXPECTED);
  }

  @Test
  void aJointConfigurationHasNoQuorumWithoutTheNewMembers() {
    assertThat(survivors(NEW, OLD).mayRecoverByItself()).isFalse();
  }

  @Test
  void onceTheLogHasMovedItsLatestWritesMayBeLost() {
    assertThat(survivors(NEW, List.of()).mayRecoverByItself()).isFalse();
    assertThat(survivors(NEW, List.of()).loss()).isEqualTo(Loss.LATEST_WRITES);
  }

  /** Only node 0 has the latest entry, which names these members. */
  private static SurvivingReplicas survivors(List<Integer> voters, List<Integer> outgoing) {
    return new SurvivingReplicas(
        new GroupHosts(0, List.of(0, 1, 2, 3, 4)),
        Stream.of(log(0, 9, voters, outgoing), log(1, 8, OLD, List.of()), log(2, 8, OLD, List.of()))
            .toList());
  }

  private static ReplicaLog log(int node, long last, List<Integer> voters, List<Integer> outgoing) {
    return new ReplicaLog(
        0, node, 1, false, false, true, false, false, voters, outgoing, 1, last, 0, 5, 5);
  }
}
