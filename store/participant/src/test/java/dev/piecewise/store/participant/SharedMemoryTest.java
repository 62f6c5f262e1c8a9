package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Eight leaders that share a pool of memory. */
class SharedMemoryTest {
  private static final int SHARDS = 8;
  private static final Bytes LARGE = Bytes.wrap(new byte[(1 << 20) - 100]);

  private final SimulatedStore store =
      new SimulatedStore(SHARDS, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));

  @Test
  void leadersLoadNoMoreTogetherThanTheNodeHasRoomFor() {
    store.simulation.poolBytes = 48 << 20;
    List<Subtransaction> appends = onEachShard(15, key -> new Op.Append(key, Bytes.of("x")));
    appends.forEach(
        subtransaction ->
            subtransaction.ops().forEach(op -> store.run(new Op.Set(op.key(), LARGE))));

    assertThat(votesOn(appends)).contains(Vote.Refused.BUSY);
    assertThat(store.tables.stream().mapToLong(table -> table.bytesRead).sum())
        .isLessThan(48 << 20);
    assertThat(store.simulation.heldBytes).isZero();
    assertThat(votesOn(appends.subList(0, 3))).hasSize(3).allMatch(Vote.Yes.class::isInstance);
    assertThat(store.simulation.heldBytes).isZero();
  }

  /** A value is loaded once, but every vote on a read across shards logs it again. */
  @Test
  void leadersLogNoMoreOfWhatTheyReadThanTheNodeHasRoomFor() {
    assertThat(manyWideReads()).contains(true, false);
    assertThat(store.simulation.mostHeldBytes).isLessThan(20 << 20);
    assertThat(store.simulation.heldBytes).isLessThan(10_000);
    assertThat(votesOn(onEachShard(1, Op.Get::new))).hasSize(SHARDS).allMatch(Vote::showsValues);
  }

  @Test
  void andLeadersThatKeepToTheirSharesServeThemAll() {
    store.simulation.evenShareBytes = (16 << 20) / SHARDS;
    assertThat(manyWideReads()).hasSize(200).containsOnly(true);
  }

  @Test
  void theRowsOfAWideAttemptWeighAsMuchAsItsSlots() {
    List<Integer> slots = IntStream.range(0, 256).boxed().toList();
    Subtransaction subtransaction = Subtransaction.of(new Op.Get(Bytes.of("a")));
    assertThat(
            List.of(
                new ShardRow.VoteRecord(ShardRow.AbridgedVote.VOTE, slots),
                new ShardRow.AbridgedVote(slots, Optional.empty()),
                new ShardRow.Prepared(null, null, slots, subtransaction, null, Optional.empty())))
        .allMatch(row -> row.approximateBytes() >= 2 * slots.size());
  }

  @Test
  void aFullNodeTurnsLargeWritesAwayButNotSmallOnes() {
    store.simulation.poolBytes = 1 << 19;
    assertThat(votesOn(onEachShard(1, key -> new Op.Set(key, LARGE)))).isEmpty();
    assertThat(store.otherReplies).filteredOn(Shard.Overloaded.class::isInstance).hasSize(SHARDS);
    assertThat(store.run(new Op.Add(Bytes.of("small"), 1))).isInstanceOf(Vote.Yes.class);
  }

  @Test
  void aLeaderThatIsDeposedGivesBackWhatItHeld() {
    store.simulation.poolBytes = 8 << 20;
    List<Subtransaction> parts = onEachShard(5, key -> new Op.Set(key, LARGE)).subList(0, 2);
    // The second part has no room, so the first stays undecided.
    store.transact(parts, _ -> {});
    store.simulation.runFor(Duration.ofMillis(20));
    assertThat(store.simulation.heldBytes).isPositive();

    for (int shard = 0; shard < parts.size(); shard++) {
      var participant = Shard.at(shard, shard).as(Table.CLIENT);
      store
          .simulation
          .contextOf(participant)
          .send(participant, new Table.BecameFollower(Table.NO_LEADER));
    }
    store.simulation.runFor(Duration.ofMillis(20));
    assertThat(store.simulation.heldBytes).isZero();
  }

  /** Whether each was served. */
  private List<Boolean> manyWideReads() {
    store.simulation.poolBytes = 16 << 20;
    List<Subtransaction> reads = onEachShard(1, Op.Get::new);
    var value = Bytes.wrap(new byte[60_000]);
    reads.forEach(
        subtransaction -> store.run(new Op.Set(subtransaction.ops().getFirst().key(), value)));
    var answers = new ArrayList<Boolean>();
    for (int reader = 0; reader < 200; reader++) {
      store.transact(reads, all -> answers.add(all.stream().allMatch(Vote::showsValues)));
      store.simulation.runFor(Duration.ofNanos(250_000));
    }
    store.simulation.runFor(Duration.ofSeconds(3));
    return answers;
  }

  private List<Vote> votesOn(List<Subtransaction> parts) {
    var votes = new ArrayList<Vote>();
    store.transact(parts, votes::addAll);
    store.simulation.runFor(Duration.ofMillis(500));
    return votes;
  }

  private List<Subtransaction> onEachShard(int keys, Function<Bytes, Op> op) {
    return IntStream.range(0, SHARDS)
        .mapToObj(
            shard ->
                IntStream.iterate(0, number -> number + 1)
                    .mapToObj(number -> Bytes.of("key" + number))
                    .filter(key -> store.shardOf(key) == shard)
                    .limit(keys)
                    .map(op)
                    .toList())
        .map(ops -> new Subtransaction(Optional.empty(), ops))
        .toList();
  }
}
