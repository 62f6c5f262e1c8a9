package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B2262. A scan meets keys that are overdue, and that the sweep has yet to come to. */
class OverdueScanTest {
  private static final long HOUR = 3_600_000;
  private static final Bytes PREFIX = Bytes.of("{b}");

  /** More than a page of the sweep. */
  private static final List<Bytes> KEYS =
      IntStream.range(0, 200).mapToObj(it -> Bytes.of("{b}" + it)).toList();

  private final SimulatedStore store =
      new SimulatedStore(1, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));

  /** The next leader hears only one other clock, and that is behind. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatWasLeftOutStaysAway(boolean isRange) {
    KEYS.forEach(key -> store.run(new Op.Add(key, 1), new Op.ExpireAt(key, HOUR)));
    assertThat(scanOnceOverdue(isRange)).isEmpty();

    store.simulation.followersAheadMillis = -HOUR;
    store.simulation.cutLinks.add(Set.of(0, Simulation.FIRST_FOLLOWER));
    store
        .tables
        .getFirst()
        .beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(0, "0")));
    store.simulation.runFor(Duration.ofSeconds(1));
    var votes = new ArrayList<Vote>();
    store.read(Subtransaction.of(KEYS.stream().map(Op.Get::new).toArray(Op[]::new)), votes::addAll);
    store.simulation.runFor(Duration.ofSeconds(2));

    assertThat(((Vote.Yes) votes.getFirst()).results())
        .containsOnly(new OpResult.Value(Optional.empty()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldThatKeepsItsMoneyIsListed(boolean isRange) {
    Bytes target = Bytes.of("target{b}");
    var expiry = new Expiry(HOUR, Optional.of(target), Optional.empty());
    KEYS.forEach(key -> store.run(new Op.Add(key, 1), new Op.ReturnAt(key, expiry)));
    store.run(new Op.Set(target, Bytes.of("no number")));

    assertThat(scanOnceOverdue(isRange)).containsAll(KEYS);
  }

  /** B2290. Each is set again 2 ms after its time, which is less than a commit takes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysThatEndAndAreSetAgainDoNotHoldAPageUp(boolean isRange) {
    Bytes lasting = Bytes.of("{b}lasting");
    store.run(new Op.Add(lasting, 1));
    for (int turn = 0; turn < 60_000; turn++) {
      Bytes key = KEYS.get(turn % KEYS.size());
      store.simulation.after(100L * turn, () -> setBriefly(key));
    }
    store.simulation.runFor(Duration.ofMillis(100));

    assertThat(scan(isRange)).contains(lasting).doesNotHaveDuplicates();
  }

  private void setBriefly(Bytes key) {
    long nowMillis = store.simulation.contextOf(SimulatedStore.SELF).clockMillis();
    var ops = Subtransaction.of(new Op.Add(key, 1), new Op.ExpireAt(key, nowMillis + 18));
    store.transact(List.of(ops), _ -> {});
  }

  private List<Bytes> scanOnceOverdue(boolean isRange) {
    store.simulation.clocksAheadMillis = HOUR;
    return scan(isRange);
  }

  private List<Bytes> scan(boolean isRange) {
    if (isRange) {
      return store.scanRange(PREFIX, KeyRanges.START, 1_000).keys();
    }
    store.otherReplies.clear();
    store.beginScan(0, 1_000);
    store.simulation.runFor(Duration.ofMillis(50));
    return ((Shard.Keys) store.otherReplies.getLast()).keys();
  }
}
