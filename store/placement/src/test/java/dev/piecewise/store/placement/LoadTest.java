package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  @Test
  void aSlowNodeGetsNoReplicaWhileAnotherCanTakeIt() {
    directory.load = node -> new DirectoryProtocol.LoadReport(node, node == 3, List.of());
    directory.dead.add(0);
    directory.pass(3 * DrivenDirectory.REPAIR_SECONDS);

    assertThat(directory.topology().hasReplicasOn(0)).isFalse();
    assertThat(new NodeLoads(directory.topology(), _ -> true, 3).replicasOn(3)).isEqualTo(12);
  }

  @Test
  void noLeadMovesForLoadThatIsEvenOrLight() {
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
    for (int leadership = 0; leadership < 12; leadership++) {
      directory.elect();
      directory.pass(DrivenDirectory.REPAIR_SECONDS / 2);
    }
    assertThat(directory.topology().hasReplicasOn(4)).isFalse();
  }

  /** Each second's requests are up to half more or fewer. */
  private void offer(Function<Integer, Integer> requestsOf) {
    directory.load =
        node ->
            new DirectoryProtocol.LoadReport(
                node,
                false,
                ledBy(node).stream()
                    .map(
                        shard ->
                            new DirectoryProtocol.ShardLoad(
                                shard,
                                (long) (requestsOf.apply(shard) * random.nextDouble(0.5, 1.5))))
                    .toList());
  }

  private void assertAtRest(int seconds) {
    long epoch = directory.topology().epoch();
    directory.pass(seconds);
    assertThat(directory.topology().since(epoch).groups()).isEmpty();
  }

  private List<Integer> ledBy(int node) {
    return directory.topology().shards().stream()
        .filter(it -> it.members().getFirst() == node)
        .map(ReplicaGroup::id)
        .toList();
  }
}
