package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap.Owner;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterConfigTest {
  private static final String FILE =
      """
      {"name": "books", "shards": 4, "tuning": {"allow_flush": true},
       "nodes": [{"client": "a:7400", "peer": "a:7900", "coordinator_only": true},
                 {"client": "b:7400", "peer": "b:7900"}]}
      """;

  private static List<Owner> spread(int shards, int nodes) {
    return InitialPlacement.spread(shards, IntStream.range(0, nodes).boxed().toList()).owners();
  }

  private static int unevenness(int[] counts) {
    var statistics = Arrays.stream(counts).summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }

  @Test
  void nodesDifferByAtMostOneReplicaAndOneLeader() {
    for (int nodes = 1; nodes <= 24; nodes++) {
      for (int shards = 1; shards <= 80; shards++) {
        int[] held = new int[nodes];
        int[] led = new int[nodes];
        for (Owner owner : spread(shards, nodes)) {
          assertThat(owner.nodes()).doesNotHaveDuplicates().hasSize(Math.min(3, nodes));
          owner.nodes().forEach(node -> held[node]++);
          led[owner.nodes().getFirst()]++;
        }
        assertThat(unevenness(held)).as("%d on %d", shards, nodes).isLessThanOrEqualTo(1);
        assertThat(unevenness(led)).as("%d on %d", shards, nodes).isLessThanOrEqualTo(1);
      }
    }
  }

  @Test
  void theShardsThatOneNodeLeadsHaveFollowersOnAllTheOthers() {
    var ledByZero = spread(256, 12).stream().filter(owner -> owner.nodes().getFirst() == 0);

    assertThat(ledByZero.flatMap(owner -> owner.nodes().stream()).distinct()).hasSize(12);
  }

  @Test
  void aReplyMayGainAFieldButAFileMayNot() {
    String grown = FILE.replaceFirst("\\{", "{\"later\": [1, {\"a\": 2}],");

    assertThat(Json.readReply(grown, ClusterConfig.class))
        .isEqualTo(Json.read(FILE, ClusterConfig.class));
    assertThatThrownBy(() -> Json.read(grown, ClusterConfig.class))
        .hasMessage("there is no field \"later\"");
  }

  @Test
  void aFileMayLeaveOutWhatHasADefault() {
    ClusterConfig config = Json.read(FILE, ClusterConfig.class);

    assertThat(config.tuning().allowFlush()).isTrue();
    assertThat(config.retention()).hasSeconds(3_600);
    assertThat(config.shardMap().ownerOf(0).nodes()).containsExactly(1);
    assertThat(Json.read(Json.write(config), ClusterConfig.class)).isEqualTo(config);
  }

  @Test
  void theIdentityCoversTheLayoutButNotTheAddresses() {
    assertThat(identityWith("b:", "c:")).isEqualTo(identityWith("", ""));
    assertThat(identityWith(": 4,", ": 5,")).isNotEqualTo(identityWith("", ""));
    assertThat(identityWith("only\": true", "only\": false")).isNotEqualTo(identityWith("", ""));
  }

  @Test
  void theIdentityCoversFoundersThatOnlyCoordinateButNotThoseThatJoined() {
    String last = "\"b:7900\"}";
    String more = last + ", {\"client\": \"c:1\", \"peer\": \"c:2\", \"coordinator_only\": true";
    assertThat(identityWith(last, more + "}")).isNotEqualTo(identityWith("", ""));
    assertThat(identityWith(last, more + ", \"joined\": true}")).isEqualTo(identityWith("", ""));
  }

  @Test
  void mistakesInAFileAreNamed() {
    assertThatThrownBy(() -> identityWith("b:7900", "b")).hasMessage("'b' is not HOST:PORT");
    assertThatThrownBy(() -> identityWith("b:7900", "a:7900")).hasMessageContaining("of its own");
    assertThatThrownBy(() -> identityWith("allow_", "alow_")).hasMessageContaining("alow_flush");
  }

  @Test
  void aNodeMayTakeTheAddressOfOneThatIsNotYetRemoved() {
    ClusterConfig config = Json.read(FILE, ClusterConfig.class);
    var dead = new ClusterMember(2, 1, config.node(1).addresses(), ClusterMember.Role.HOLDER);
    Topology topology = config.foundingTopology().with(new Topology(1, List.of(dead), List.of()));

    ClusterConfig inTopology = config.updatedBy(topology);

    assertThat(inTopology.ids()).containsExactly(0, 1, 2);
    assertThat(inTopology.node(1)).isEqualTo(config.node(1));
  }

  @Test
  void aReplacementAsksForNoMoreReplicas() {
    ClusterConfig config = Json.read(FILE, ClusterConfig.class);
    var lost = config.node(1);

    var replaced = config.withNodes(List.of(config.node(0), lost.asRemoved(), lost.asJoined()));

    assertThat(replaced.replicas()).isOne();
  }

  private static String identityWith(String old, String replacement) {
    return Json.read(FILE.replace(old, replacement), ClusterConfig.class).identity();
  }
}
