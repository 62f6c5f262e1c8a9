package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests of a few bytes that write or answer megabytes, on eight leaders of one node. */
class ExpansionTest {
  private static final int SHARDS = 8;
  private static final int MEBIBYTE = 1 << 20;

  private final SimulatedStore store =
      new SimulatedStore(SHARDS, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
  private final List<Vote> votes = new ArrayList<>();
  private long mostUncommittedBytes;

  @BeforeEach
  void weighWrites() {
    store.simulation.expansionPoolBytes = 8 * MEBIBYTE;
    var uncommitted = new HashMap<String, Integer>();
    store.simulation.onlooker =
        (from, message) -> {
          if (message instanceof Table.Write write) {
            uncommitted.put(
                from.name() + "/" + write.number(),
                write.changes().stream().mapToInt(SizeEstimates::of).sum());
          } else if (message instanceof Table.Written written) {
            uncommitted.remove(from.name() + "/" + written.number());
          }
          mostUncommittedBytes =
              Math.max(
                  mostUncommittedBytes, uncommitted.values().stream().mapToLong(it -> it).sum());
        };
  }

  @Test
  void aNodePromisesNoMoreThanItHasRoomFor() {
    store.simulation.poolBytes = 20 * MEBIBYTE;

    store.transact(fourValuesOnEachShard(), votes::addAll);
    store.simulation.runFor(Duration.ofSeconds(1));

    assertThat(votes).contains(Vote.Refused.BUSY);
    assertThat(storedValues()).isZero();
    assertNothingIsHeld();
  }

  @Test
  void aWideCommitIsWrittenAFewPartsAtATime() {
    store.transact(fourValuesOnEachShard(), votes::addAll);

    assertAllIsWrittenInSteps();
  }

  @Test
  void soIsOneThatNewLeadersFindInTheirTablesThoughTheyHaveNoRoomToPromiseIt() {
    store.transact(
        fourValuesOnEachShard(),
        _ -> {
          store.simulation.poolBytes = MEBIBYTE;
          for (int shard = 0; shard < SHARDS; shard++) {
            var table = Table.REPLICA.at(shard, Integer.toString(shard));
            store.tables.get(shard).beginNextLeadership(store.simulation.contextOf(table));
          }
        });

    assertAllIsWrittenInSteps();
    assertThat(store.simulation.marked("recovered an undecided attempt")).isEqualTo(SHARDS);
  }

  @Test
  void soAreTransactionsOfOneShardEach() {
    fourValuesOnEachShard().forEach(part -> store.transact(List.of(part), votes::addAll));

    assertAllIsWrittenInSteps();
  }

  @Test
  void resultsAreChargedThoughNoStoredValueIsBehindThem() {
    store.simulation.poolBytes = 4 * MEBIBYTE;
    Op patch = fourValuesOnEachShard().getFirst().ops().getFirst();
    Stream<Op> reads = Stream.<Op>generate(() -> new Op.GetRange(patch.key(), 1, -1)).limit(7);

    Vote vote = store.run(Stream.concat(Stream.of(patch), reads).toArray(Op[]::new));

    assertThat(vote.resultBytes()).isZero();
    assertThat(vote).isEqualTo(Vote.Refused.BUSY);
  }

  @Test
  void patchesInDoubtLeaveRoomForSmallRequests() {
    Op stalled = new Op.Add(Bytes.of("a"), 1);
    store.tables.get(store.shardOf(stalled.key())).stalled = true;
    for (int attempt = 0; attempt < 8; attempt++) {
      var ops = new ArrayList<>(List.of(stalled));
      for (int value = 0; value < 15; value++) {
        Bytes key = Bytes.of("{b}" + attempt + "-" + value);
        ops.add(new Op.SetRange(key, MEBIBYTE - 1, Bytes.of("x")));
      }
      store.transact(store.cut(Optional.empty(), ops), _ -> {});
      store.simulation.runFor(Duration.ofMillis(5));
    }

    assertThat(store.run(new Op.Add(Bytes.of("{b}free"), 1))).isInstanceOf(Vote.Yes.class);
  }

  private void assertAllIsWrittenInSteps() {
    store.simulation.runFor(Duration.ofSeconds(1));
    assertThat(storedValues()).isEqualTo(4 * SHARDS);
    assertThat(mostUncommittedBytes).isLessThan(13 * MEBIBYTE);
    assertNothingIsHeld();
  }

  private void assertNothingIsHeld() {
    assertThat(store.simulation.heldBytes).isZero();
    assertThat(store.simulation.expansionBytes).isZero();
  }

  private long storedValues() {
    return store.tables.stream()
        .flatMap(table -> table.rows.values().stream())
        .filter(ShardRow.LargeValue.class::isInstance)
        .count();
  }

  private List<Subtransaction> fourValuesOnEachShard() {
    return IntStream.range(0, SHARDS)
        .mapToObj(
            shard ->
                IntStream.iterate(0, number -> number + 1)
                    .mapToObj(number -> Bytes.of("key" + number))
                    .filter(key -> store.shardOf(key) == shard)
                    .limit(4)
                    .<Op>map(key -> new Op.SetRange(key, MEBIBYTE - 1, Bytes.of("x")))
                    .toList())
        .map(ops -> new Subtransaction(Optional.empty(), ops))
        .toList();
  }
}
