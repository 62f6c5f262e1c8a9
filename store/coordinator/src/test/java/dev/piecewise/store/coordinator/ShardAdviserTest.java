package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 256 shards on 768 nodes, of which every third leads. */
class ShardAdviserTest {
  private static final ShardMap MAP =
      ShardMap.even(
          IntStream.range(0, 256).mapToObj(it -> List.of(3 * it, 3 * it + 1, 3 * it + 2)).toList());
  private static final List<Integer> CROWD = IntStream.range(100, 500).boxed().toList();

  private ShardAdviser adviser = new ShardAdviser(0, 1, Forwarding.COORDINATOR.at(0));
  private Subtransaction part = Subtransaction.of(new Op.Get(Bytes.of("b")));
  private final List<Forwarding.Message> advice = new ArrayList<>();

  @Test
  void aHotShardWithManySendersGetsDelegatesThatLeadNothing() {
    assertThat(delegatesAfter(CROWD, 10)).hasSize(14).noneMatch(node -> node % 3 == 0);
  }

  @Test
  void nodesThatTakeClientsAreNoDelegatesAndThereAreSixteenAtMost() {
    assertThat(delegatesAfter(CROWD, 20)).hasSize(16).doesNotContainAnyElementsOf(CROWD);
  }

  @Test
  void aDelegateThatOriginsTurnFromIsReplacedAndTheOthersStayThroughADip() {
    List<Integer> delegates = delegatesAfter(CROWD, 10);
    List<Integer> quick = delegates.subList(1, 14);
    count(delegates.subList(0, 1), 60);

    assertThat(delegatesAfter(quick, 260))
        .hasSize(14)
        .containsAll(quick)
        .doesNotContain(delegates.getFirst());
  }

  @Test
  void aCoolShardGetsNoAdvice() {
    delegatesAfter(CROWD, 1);

    assertThat(advice).isEmpty();
  }

  @Test
  void lookUpsOfResentIdsMakeNoShardHot() {
    var outcome = new RecordedOutcome(Bytes.EMPTY, 0, RecordedOutcome.COMMITTED);
    var claim = new Subtransaction.IdClaim(Bytes.of("id"), outcome);
    part = new Subtransaction(Optional.of(claim), List.of());

    assertThat(delegatesAfter(CROWD, 10)).isEmpty();
  }

  @Test
  void fewSendersOnlyShareTheWindow() {
    delegatesAfter(List.of(800, 801, 802, 803), 1_000);

    assertThat(advice).hasSize(4).containsOnly(new Forwarding.WindowShare(0, 4));
  }

  @Test
  void delegatesOutlastAChangeOfLeaderButNotTheHeat() {
    List<Integer> delegates = delegatesAfter(CROWD, 10);
    assertThat(delegatesAfter(delegates, 285)).isEqualTo(delegates);

    adviser = new ShardAdviser(0, 1, Forwarding.COORDINATOR.at(1));
    assertThat(delegatesAfter(delegates, 285)).isEqualTo(delegates);
    assertThat(delegatesAfter(delegates, 25)).isEmpty();
  }

  @Test
  void aSilentDelegateIsReplaced() {
    List<Integer> delegates = delegatesAfter(CROWD, 10);
    List<Integer> living = delegates.subList(1, 14);

    assertThat(delegatesAfter(living, 307))
        .hasSize(14)
        .containsAll(living)
        .doesNotContain(delegates.getFirst());
  }

  private void count(List<Integer> senders, int requestsOfEach) {
    for (int node : senders) {
      for (int number = 0; number < requestsOfEach; number++) {
        adviser.count(new Shard.Read(new AttemptId(0, node, number), part, Shard.CLIENT.at(node)));
      }
    }
  }

  private List<Integer> delegatesAfter(List<Integer> senders, int requestsOfEach) {
    count(senders, requestsOfEach);
    advice.clear();
    adviser.advise(MAP, (_, message) -> advice.add(message));
    return !advice.isEmpty() && advice.getFirst() instanceof Forwarding.HotShard hot
        ? hot.delegates().stream().map(Ref::node).toList()
        : List.of();
  }
}
