package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node is in the zone of its letter, and a dash is a node without one. */
class CopysetsTest {
  @ParameterizedTest
  @CsvSource({
    "-,9,27,3",
    "-,12,256,3",
    "-,13,100,3",
    "abc,4,256,3",
    "aaabbbcccddd,1,50,3",
    "-,5,16,5",
    "-,20,7,5",
    "abc,4,256,5"
  })
  void nodesAreEvenAndShareShardsWithFewOthers(String zones, int times, int shards, int replicas) {
    ClusterConfig config = described(zones.repeat(times), shards, replicas);
    List<List<Integer>> groups = membersIn(config);
    List<List<Integer>> dealt = groups.subList(1, groups.size());

    assertThat(groups).allMatch(it -> it.stream().distinct().count() == replicas);
    assertThat(spread(config, node -> dealt.stream().filter(it -> it.contains(node)).count()))
        .isLessThanOrEqualTo(1);
    assertThat(spread(config, node -> dealt.stream().filter(it -> it.indexOf(node) == 0).count()))
        .isLessThanOrEqualTo(1);
    for (int node : config.ids()) {
      assertThat(groups.stream().filter(it -> it.contains(node)).flatMap(List::stream).distinct())
          .hasSizeLessThanOrEqualTo(2 * replicas - 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"abcabcabcabc,3", "aaaabbbbcccc,5", "aaaaaabbbccc,3", "aaabbcc,5"})
  void noZoneHasAMajority(String zones, int replicas) {
    ClusterConfig config = described(zones, 64, replicas);
    for (List<Integer> members : membersIn(config)) {
      List<String> used = members.stream().map(id -> config.node(id).zone()).toList();
      assertThat(used).hasSize(replicas);
      assertThat(used).allMatch(zone -> 2 * Collections.frequency(used, zone) < replicas);
    }
  }

  @Test
  void theDealIsPinnedSinceEveryStartWorksItOutAgain() {
    List<List<Integer>> groups = membersIn(described("-".repeat(9), 30, 3));
    assertThat(IntStream.of(0, 1, 2, 4, 9, 10, 19, 28).mapToObj(groups::get).map(Object::toString))
        .containsExactly(
            "[0, 1, 2]",
            "[0, 1, 2]",
            "[3, 4, 5]",
            "[1, 2, 3]",
            "[8, 0, 1]",
            "[1, 2, 0]",
            "[2, 0, 1]",
            "[0, 2, 1]");
  }

  @Test
  void aClusterThatWasFoundedWithoutCopysetsKeepsItsDeal() {
    ClusterConfig config =
        described("-".repeat(12), 256, 3).foundedAs(new ClusterIdentity("0123456789abcdef", 60));
    assertThat(config.shardMap()).isEqualTo(InitialPlacement.spread(256, config.founders()));
  }

  @Test
  void theNumberOfReplicasIsInTheIdentityAndCannotChange() {
    ClusterConfig described = described("abcabc", 8, 5);
    ClusterConfig founded = described.foundedAs(ClusterIdentity.draw(described));
    ClusterConfig bare = described.withTuning(Tuning.DEFAULT);
    var binding =
        (ClusterBinding.Bound) ClusterBinding.parse(bare, founded.identity(), "").orElseThrow();

    assertThat(membersIn(bare.foundedAs(binding.founding()))).isEqualTo(membersIn(described));
    assertThatThrownBy(() -> described("abcabc", 8, 3).foundedAs(binding.founding()))
        .hasMessageContaining("founded with 5 replicas");
    assertThatThrownBy(() -> described("abca", 8, 5)).hasMessageContaining("as many nodes");
    assertThatThrownBy(() -> described("abca", 8, 4)).hasMessageContaining("3 or 5");
  }

  /** The directory's first. */
  private static List<List<Integer>> membersIn(ClusterConfig config) {
    return config.foundingTopology().groups().stream().map(ReplicaGroup::members).toList();
  }

  private static ClusterConfig described(String zones, int shards, int replicas) {
    List<ClusterConfig.Member> nodes =
        IntStream.range(0, zones.length())
            .mapToObj(
                id ->
                    new ClusterConfig.Member(
                            new Address("h" + id, 1), new Address("h" + id, 2), false)
                        .inZone(zones.charAt(id) == '-' ? null : zones.substring(id, id + 1)))
            .toList();
    Tuning tuning = Json.read("{\"replicas\": " + replicas + "}", Tuning.class);
    return new ClusterConfig("test", shards, nodes, tuning);
  }

  private static long spread(ClusterConfig config, ToLongFunction<Integer> count) {
    var all = config.ids().stream().mapToLong(count).summaryStatistics();
    return all.getMax() - all.getMin();
  }
}
