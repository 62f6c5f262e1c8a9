package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Six nodes lead four shards each, and report how they fare. */
class LoadTest {
  private static final int NODES = 6;
  private static final int SHARDS = 24;

  private final Random random = new Random(1);
  private final DrivenDirectory directory =
      new DrivenDirectory(
          NODES,
          IntStream.range(0, SHARDS)
              .mapToObj(it -> List.of(it % NODES, (it + 1 + it / NODES) % NODES, (it + 5) % NODES))
              .toList(),
          Optional.of(0));

  @ParameterizedTest
  @CsvSource({"80, 1", "0, 300"})
  void aSlowNodeLosesItsLeadsButNoReplicaAndGetsThemBackOnceItIsWell(int stalled, int sync) {
    slowDown(3, stalled, sync);
    directory.pass(10);
    assertThat(ledBy(3)).isEmpty();
    assertThat(new NodeLoads(directory.chart(), _ -> true, 3).replicasOn(3)).isEqualTo(12);

    slowDown(3, 0, 1);
    directory.pass(15);
    assertThat(ledBy(3)).isEmpty();
    directory.pass(15);
    assertThat(ledBy(3)).hasSize(4);
  }

  @Test
  void aNodeThatIsSlowWheneverItLeadsIsTriedEverMoreSeldom() {
    directory.load = node -> report(node, node == 3 && !ledBy(3).isEmpty() ? 80 : 0, 1);
    int secondsLeading = 0;
    for (int second = 0; second < 1_200; second++) {
      directory.pass(1);
      secondsLeading += ledBy(3).isEmpty() ? 0 : 1;
    }
    assertThat(secondsLeading).isBetween(15, 60);
  }

  @Test
  void noLeadMovesWhileAllNodesAreSlow() {
    directory.load = node -> report(node, random.nextInt(30, 95), random.nextInt(60, 400));
    assertAtRest(300);
  }

  @Test
  void norForShortStalls() {
    for (int stall = 0; stall < 10; stall++) {
      slowDown(3, 100, 900);
      assertAtRest(4);
      slowDown(3, 0, 1);
      assertAtRest(1);
    }
  }

  @Test
  void norForLoadThatIsEvenOrLight() {
    offer(_ -> 5_000);
    assertAtRest(300);
    offer(shard -> shard % NODES == 0 ? 100 : 1);
    assertAtRest(300);
  }

  @Test
  void hotShardsGetLeadersOfTheirOwnAndKeepThemThroughNoiseElectionsAndIdleTimes() {
    List<Integer> hot = List.of(0, 6, 12);
    offer(shard -> hot.contains(shard) ? 3_000 : 200);
    directory.pass(120);

    for (int shard : hot) {
      assertThat(ledBy(directory.hostsOf(shard).getFirst()))
          .hasSizeLessThanOrEqualTo(2)
          .filteredOn(hot::contains)
          .containsExactly(shard);
    }
    assertAtRest(600);
    directory.elect();
    assertAtRest(100);
    offer(_ -> 0);
    assertAtRest(600);

    offer(_ -> 1_000);
    directory.pass(120);
    assertThat(IntStream.range(0, NODES)).allMatch(node -> ledBy(node).size() == 4);
  }

  /** B203. */
  @Test
  void aDeadNodeIsReplacedThoughNoLeaderOfTheDirectoryLastsForTheRepairTime() {
    directory.dead.add(4);
    for (int reign = 0; reign < 12; reign++) {
      directory.elect();
      directory.pass(DrivenDirectory.REPAIR_SECONDS / 2);
    }
    assertThat(directory.chart().hasReplicasOn(4)).isFalse();
  }

  private void slowDown(int slow, int stalled, int sync) {
    directory.load = node -> node == slow ? report(node, stalled, sync) : report(node, 0, 1);
  }

  private static DirectoryProtocol.LoadReport report(int node, int stalled, int sync) {
    return new DirectoryProtocol.LoadReport(node, stalled, sync, List.of());
  }

  /** Each second's requests are up to half more or fewer. */
  private void offer(Function<Integer, Integer> requestsOf) {
    directory.load =
        node ->
            new DirectoryProtocol.LoadReport(
                node,
                0,
                1,
                ledBy(node).stream()
                    .map(
                        shard ->
                            new DirectoryProtocol.ShardLoad(
                                shard,
                                (long) (requestsOf.apply(shard) * random.nextDouble(0.5, 1.5))))
                    .toList());
  }

  private void assertAtRest(int seconds) {
    long epoch = directory.chart().epoch();
    directory.pass(seconds);
    assertThat(directory.chart().since(epoch).groups()).isEmpty();
  }

  private List<Integer> ledBy(int node) {
    return directory.chart().shards().stream()
        .filter(it -> it.members().getFirst() == node)
        .map(ReplicaGroup::id)
        .toList();
  }
}
