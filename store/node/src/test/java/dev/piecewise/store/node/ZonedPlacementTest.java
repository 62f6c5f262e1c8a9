package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node is in the zone of its letter, and a dash is a node without one. */
class ZonedPlacementTest {
  @ParameterizedTest
  @CsvSource({
    "abc,2,32",
    "abc,4,256",
    "aabbcc,1,7",
    "abcd,3,100",
    "abcdefgh,12,32",
    "abc,256,256",
    "aaaabbbbccccddddeeee,1,64"
  })
  void groupsSpanThreeZonesAndNodesAreNearlyEven(String pattern, int times, int shards) {
    ClusterConfig config = described(pattern.repeat(times), shards);
    Topology founding = config.foundingTopology();

    assertThat(founding.groups()).allMatch(it -> zonesOf(it, config) == 3);
    assertThat(
            spread(
                config,
                node ->
                    founding.shards().stream().filter(it -> it.members().contains(node)).count()))
        .isLessThanOrEqualTo(1);
    assertThat(
            spread(
                config,
                node ->
                    founding.shards().stream()
                        .filter(it -> it.members().getFirst().equals(node))
                        .count()))
        .isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"aaaaaabc,3", "aaab,2", "aa--,2"})
  void zonesCountForMoreThanEvenness(String zones, int spanned) {
    ClusterConfig config = described(zones, 16);
    assertThat(config.foundingTopology().groups()).allMatch(it -> zonesOf(it, config) == spanned);
  }

  @Test
  void theFoundingTopologyIsPinnedSinceEveryStartWorksItOutAgain() {
    assertThat(described("abcabca", 5).foundingTopology().groups())
        .map(ReplicaGroup::members)
        .map(Object::toString)
        .containsExactly(
            "[0, 1, 2]", "[0, 1, 2]", "[3, 4, 5]", "[6, 1, 5]", "[4, 2, 0]", "[2, 3, 4]");
  }

  @ParameterizedTest
  @CsvSource({"------,abcabc", "abcabc,aabbcc", "aabcbc,------"})
  void laterZonesLeaveTheFoundingAsItWas(String first, String later) {
    ClusterConfig described = described(first, 16);
    ClusterConfig founded = described.foundedAs(ClusterIdentity.draw(described));
    var binding =
        (ClusterBinding.Bound)
            ClusterBinding.parse(described(later, 16), founded.identity(), "").orElseThrow();

    ClusterConfig changed = described(later, 16).foundedAs(binding.founding());

    assertThat(changed.identity()).isEqualTo(founded.identity());
    assertThat(changed.foundingTopology().groups())
        .isEqualTo(described.foundingTopology().groups());
  }

  @Test
  void badNamesAndLayoutsAreRefused() {
    for (String name : List.of("", " a", "a,b", "a\nb", "x".repeat(65))) {
      assertThatThrownBy(() -> described("abc", 1).withZone(0, name))
          .hasMessageContaining("a zone's name");
    }
    String mixed =
        new Random(1)
            .ints(700, 'a', 'u')
            .mapToObj(Character::toString)
            .collect(Collectors.joining());
    assertThatThrownBy(() -> described(mixed, 1)).hasMessageContaining("zone by zone");
  }

  private static ClusterConfig described(String zones, int shards) {
    List<ClusterConfig.Member> nodes =
        IntStream.range(0, zones.length())
            .mapToObj(
                id ->
                    new ClusterConfig.Member(
                            new Address("h" + id, 1), new Address("h" + id, 2), false)
                        .inZone(zones.charAt(id) == '-' ? null : zones.substring(id, id + 1)))
            .toList();
    return new ClusterConfig("test", shards, nodes, null);
  }

  private static long zonesOf(ReplicaGroup group, ClusterConfig config) {
    return group.members().stream().map(id -> config.node(id).zone()).distinct().count();
  }

  private static long spread(ClusterConfig config, ToLongFunction<Integer> count) {
    var all = config.ids().stream().mapToLong(count).summaryStatistics();
    return all.getMax() - all.getMin();
  }
}
