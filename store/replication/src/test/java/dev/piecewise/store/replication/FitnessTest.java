package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 is the preferred leader, and leads at first. */
class FitnessTest {
  private final DrivenGroup group = new DrivenGroup();

  /** Returns who leads afterwards. */
  private int pass(int seconds, Fitness... byNode) {
    for (int second = 0; second < seconds; second++) {
      for (int id = 0; id < byNode.length; id++) {
        group.node(id).take(new Log.SetFitness(byNode[id]));
      }
      for (int beat = 0; beat < 2; beat++) {
        group.leader().orElseThrow().beat(1);
      }
    }
    return group.leader().orElseThrow().status().node();
  }

  private long term() {
    return group.leader().orElseThrow().status().term();
  }

  @Test
  void aSlowLeaderLeavesForAFitMemberAndHasTheLeadBackOnlyOnceItIsFit() {
    assertThat(pass(1, Fitness.SLOW, Fitness.COLD, Fitness.FIT)).isEqualTo(2);
    long term = term();
    pass(60, Fitness.SLOW, Fitness.FIT, Fitness.FIT);
    pass(60, Fitness.COLD, Fitness.FIT, Fitness.FIT);
    assertThat(term()).isEqualTo(term);
    assertThat(pass(6, Fitness.FIT, Fitness.FIT, Fitness.FIT)).isEqualTo(0);
  }

  @Test
  void aLeaderStaysIfItIsOnlyColdOrNoOtherIsFit() {
    long term = term();
    pass(30, Fitness.COLD, Fitness.FIT, Fitness.FIT);
    pass(30, Fitness.SLOW, Fitness.SLOW, Fitness.COLD);
    assertThat(term()).isEqualTo(term);
  }

  @Test
  void aNodeThatStopsPrefersAWarmMember() {
    pass(1, Fitness.FIT, Fitness.COLD, Fitness.FIT);
    group.node(0).take(new Raft.TransferLeadership(term()));
    assertThat(group.leader()).contains(group.node(2));
  }

  @Test
  void butTakesAColdOneRatherThanNone() {
    pass(1, Fitness.FIT, Fitness.COLD, Fitness.COLD);
    group.node(0).take(new Raft.TransferLeadership(term()));
    assertThat(group.leader().orElseThrow().status().node()).isIn(List.of(1, 2));
  }
}
