package dev.piecewise.store.frontend.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadinessProbeTest {
  private static final int SELF = 9;

  /** By shard. Any other shard has none. */
  private final Map<Integer, Integer> leaders = new HashMap<>();

  private final ArrayDeque<Ref<?>> probed = new ArrayDeque<>();
  private final List<Readiness> verdicts = new ArrayList<>();
  private final Context context =
      (Context)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Context.class},
              (_, method, arguments) -> {
                if (method.getName().equals("send")) {
                  probed.add((Ref<?>) arguments[0]);
                }
                return method.getName().equals("self") ? Shard.CLIENT.at(SELF) : null;
              });
  private ReadinessProbe probe;
  private boolean cutOff;
  private boolean congested;
  private boolean clientsAreAnswered;
  private int probes;

  private void startWith(int shards) {
    ShardMap map = ShardMap.even(Collections.nCopies(shards, List.of(0, 1, 2)));
    probe = new ReadinessProbe(() -> map, () -> clientsAreAnswered, () -> congested, verdicts::add);
    leaders.put(0, 1);
    pass(1);
  }

  private void pass(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      probe.remind("tick", context);
      answerProbes();
    }
  }

  private void answerProbes() {
    for (Ref<?> to = probed.poll(); to != null; to = probed.poll()) {
      probes++;
      int shard = Integer.parseInt(to.name());
      if (!cutOff) {
        probe.receive(
            new Shard.Leader(shard, to.node(), leaders.getOrDefault(shard, Shard.NO_LEADER)),
            context);
      }
    }
  }

  @Test
  void anElectionInTheOnlyShardIsNoOutageButALongerWaitIs() {
    startWith(1);
    leaders.clear();
    pass(ReadinessProbe.NO_LEADER_TICKS);
    assertThat(verdicts).containsOnly(Readiness.READY);
    pass(1);
    assertThat(verdicts).endsWith(Readiness.NO_LEADER);

    leaders.put(0, 2);
    probe.receive(new Shard.Leader(0, 0, 2), context);
    answerProbes();
    assertThat(verdicts).as("before the next tick").endsWith(Readiness.READY);
  }

  @Test
  void oneLeaderAmongThousandsOfShardsKeepsANodeReady() {
    startWith(3_000);
    leaders.clear();
    leaders.put(2_999, 0);
    pass(500);
    assertThat(verdicts).containsOnly(Readiness.READY);
  }

  @Test
  void silenceCountsUnlessTheNodeItselfIsDroppingMessages() {
    startWith(3_000);
    cutOff = true;
    congested = true;
    pass(100);
    congested = false;
    pass(ReadinessProbe.CUT_OFF_TICKS);
    assertThat(verdicts).containsOnly(Readiness.READY);
    pass(1);
    assertThat(verdicts).endsWith(Readiness.CUT_OFF);
  }

  @Test
  void aNodeUnderLoadSendsNoProbes() {
    startWith(16);
    probes = 0;
    clientsAreAnswered = true;
    pass(100);
    assertThat(probes).isZero();
    assertThat(verdicts).containsOnly(Readiness.READY);
  }
}
