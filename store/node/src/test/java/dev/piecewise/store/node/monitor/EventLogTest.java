package dev.piecewise.store.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.frontend.monitor.Readiness;
import dev.piecewise.store.node.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventLogTest {
  private static final long PERIOD_NANOS = 500_000_000;
  private static final List<Integer> NODES = List.of(0, 1, 2);

  private final List<String> lines = new ArrayList<>();
  private final EventLog log = new EventLog((_, line) -> lines.add(line), () -> Readiness.STARTING);
  private Topology topology =
      Topology.founding(List.of(), NODES, ShardMap.even(List.of(NODES, NODES)));
  private long nowNanos;

  /** Returns the lines that a sample of two like replicas adds. */
  private List<String> sample(long term, boolean leads, String state, Integer... unreachable) {
    var replicas =
        Stream.of(0, 1)
            .map(
                id ->
                    Map.of(
                        "shard",
                        id,
                        "term",
                        term,
                        "serving",
                        leads,
                        "knows_leader",
                        leads,
                        "state",
                        state))
            .toList();
    NodeReport report = Json.readReply(Json.write(Map.of("replicas", replicas)), NodeReport.class);
    int before = lines.size();
    nowNanos += PERIOD_NANOS;
    log.compare(new NodeSample(report, topology, List.of(unreachable), 0, nowNanos));
    return List.copyOf(lines.subList(before, lines.size()));
  }

  @Test
  void anOutageIsToldOnceAndShardsShareTheirLines() {
    assertThat(sample(1, true, "CAUGHT_UP"))
        .containsExactly("Shards 0, 1: this node was elected leader in term 1.");
    assertThat(sample(1, true, "CAUGHT_UP")).isEmpty();
    lines.clear();
    for (int each = 0; each < 100; each++) {
      sample(1, false, "CAUGHT_UP", 1, 2);
    }
    assertThat(lines)
        .containsExactly(
            "Peer lost: cannot reach nodes 1, 2.",
            "Shards 0, 1: this node is no longer the leader.",
            "Shards 0, 1: no leader, and no quorum without nodes 1, 2.");
  }

  @Test
  void aRepairIsToldFromItsStartToItsEnd() {
    sample(1, true, "COPYING", 2);
    ReplicaGroup moving = topology.group(1).orElseThrow().aimedAt(List.of(0, 1, 3));
    topology = topology.with(new Topology(1, List.of(), List.of(moving.inEpoch(1))));
    assertThat(sample(1, true, "COPYING", 2))
        .containsExactly("Shard 1: being repaired, by a move from nodes 0, 1, 2 to nodes 0, 1, 3.");

    topology = topology.with(new Topology(2, List.of(), List.of(moving.moved(false).inEpoch(2))));
    assertThat(sample(1, true, "CAUGHT_UP", 2))
        .containsExactly(
            "Shard 1: now on nodes 0, 1, 3.", "Shards 0, 1: this node's replica has caught up.");
  }

  @Test
  void aStormIsLoggedAtOneLineASecondAndWhatIsLeftOutIsCounted() {
    int seconds = 600;
    for (int term = 1; term <= seconds; term++) {
      sample(term, true, "CAUGHT_UP", 1);
      sample(term, false, "CAUGHT_UP");
    }
    assertThat(lines).hasSizeBetween(seconds, seconds + EventLog.BURST_LINES);
    assertThat(lines.getLast()).endsWith("Earlier lines left out: 3.");
  }
}
