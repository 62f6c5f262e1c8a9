package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What three shards keep of their votes while one is cut off for long. The time is virtual. */
class OutageTest {
  private final SimulatedStore store =
      new SimulatedStore(3, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));

  /** Shard 0 is the dean. The others hold an attempt in doubt with the shard that is out. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void theOthersGoOnDeletingVotesAndKeepThoseThatItNeeds(int out) {
    int other = 2 - out;
    store.transact(credits(out, 1, other), _ -> {});
    pass(Duration.ofMillis(2));
    isolate(out);
    work(other, 120);
    int soon = votesOn(1);
    work(other, 600);
    assertThat(votesOn(1)).isLessThan(soon + 20);
    assertThat(soon).isLessThan(120);

    store.simulation.cutLinks.clear();
    pass(Duration.ofMinutes(1));
    assertThat(balance(out)).isOne();
    assertThat(balance(1)).isEqualTo(721);
    assertThat(store.tables)
        .allMatch(table -> table.rows.tailMap(RowKeys.UNDECIDED_FROM).isEmpty())
        .noneMatch(table -> table.rows.containsKey(RowKeys.PARTIAL_GC));
  }

  @Test
  void anAttemptThatReachedOnlyTheShardThatWasOutIsStillAborted() {
    store.simulation.cutLinks.add(Set.of(1, SimulatedStore.SELF.node()));
    store.transact(credits(2, 1), _ -> {});
    pass(Duration.ofMillis(2));
    store.simulation.cutLinks.clear();
    isolate(2);
    work(0, 120);
    assertThat(store.simulation.marked("thinned a vote")).isPositive();

    store.simulation.cutLinks.clear();
    pass(Duration.ofSeconds(1));
    assertThat(store.simulation.marked("resolved to abort")).isOne();
  }

  /** The child has a key of the part, but not the slot that names it. */
  @Test
  void aVoteIsKeptForAChildThatSharesAnUndecidedAttemptWithItsParent() {
    int cut = Slots.COUNT - 1_000;
    Bytes given = keyWhere(key -> Slots.of(key) >= cut);
    Bytes kept = keyWhere(key -> store.shardOf(key) == 2 && Slots.of(key) < cut);
    Subtransaction straddling = Subtransaction.of(new Op.Add(kept, 1), new Op.Add(given, 1));
    assertThat(straddling.slot()).isLessThan(cut);
    store.transact(List.of(straddling, credits(1).getFirst()), _ -> {});
    pass(Duration.ofMillis(2));
    isolate(2);
    pass(Duration.ofMillis(10));
    store.simulation.cutLinks.remove(Set.of(2, SimulatedStore.SELF.node()));
    store.simulation.cutLinks.add(Set.of(3, 1));
    store.split(cut);
    pass(Duration.ofSeconds(1));
    assertThat(store.simulation.marked("finished a split")).isOne();
    store.simulation.cutLinks.retainAll(Set.of(Set.of(3, 1)));
    work(0, 120);
    assertThat(store.simulation.marked("thinned a vote")).isPositive();

    store.simulation.cutLinks.clear();
    pass(Duration.ofSeconds(1));
    assertThat(store.tables.getLast().rows).containsKey(RowKeys.data(given));
  }

  /** Each cut between the healthy shards makes two more stretches. */
  @Test
  void votesAreDeletedAgainAfterManyLostAnswers() {
    isolate(2);
    for (int cut = 0; cut < 50; cut++) {
      store.simulation.cutLinks.add(Set.of(0, 1));
      pass(Duration.ofSeconds(8));
      store.simulation.cutLinks.remove(Set.of(0, 1));
      work(0, 20);
    }
    work(0, 600);
    int soon = votesOn(1);
    work(0, 200);
    assertThat(votesOn(1)).isLessThan(soon + 20);
  }

  private void isolate(int shard) {
    IntStream.of(0, 1, 2, SimulatedStore.SELF.node())
        .filter(node -> node != shard)
        .forEach(node -> store.simulation.cutLinks.add(Set.of(shard, node)));
  }

  /** Each second, a write within shard 1 that reads, and a transfer from there to another. */
  private void work(int other, int seconds) {
    Bytes large = keyWhere(key -> store.shardOf(key) == 1 && !key.equals(keyOn(1)));
    for (int second = 0; second < seconds; second++) {
      store.run(new Op.Get(large), new Op.Set(large, Bytes.wrap(new byte[60_000])));
      store.transact(credits(1, other), _ -> {});
      pass(Duration.ofSeconds(1));
    }
  }

  private void pass(Duration time) {
    store.simulation.runFor(time);
  }

  private int votesOn(int shard) {
    return store.tables.get(shard).votes().size();
  }

  private long balance(int shard) {
    var data = (ShardRow.Data) store.tables.get(shard).rows.get(RowKeys.data(keyOn(shard)));
    return OpEvaluator.number(data.cell()).orElseThrow();
  }

  private List<Subtransaction> credits(int... shards) {
    return IntStream.of(shards)
        .mapToObj(it -> Subtransaction.of(new Op.Add(keyOn(it), 1)))
        .toList();
  }

  private Bytes keyOn(int shard) {
    return keyWhere(key -> store.shardOf(key) == shard);
  }

  private static Bytes keyWhere(Predicate<Bytes> wanted) {
    return IntStream.iterate(0, it -> it + 1)
        .mapToObj(it -> Bytes.of("key" + it))
        .filter(wanted)
        .findFirst()
        .orElseThrow();
  }
}
