package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RangeInDoubtTest {
  private static final Bytes DORMANT = Bytes.of("{b}dormant:1");

  private final SimulatedStore store =
      new SimulatedStore(2, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));

  @Test
  void anAttemptInDoubtHoldsUpOnlyTheRangesThatItTouches() {
    store.run(new Op.Add(DORMANT, 1));
    store.tables.get(1).stalled = true;
    List<Op> payment = List.of(new Op.Add(Bytes.of("{b}busy:1"), 1), new Op.Add(Bytes.of("a"), 1));
    store.transact(store.cut(Optional.empty(), payment), _ -> {});
    store.simulation.runFor(Duration.ofMillis(50));

    for (int number = 0; number <= 100; number++) {
      Bytes prefix = Bytes.of(number < 100 ? "{b}busy:" : "{b}dormant:");
      var scan =
          new Shard.Scan(
              new AttemptId(1, 1, number),
              KeyRanges.START,
              10,
              SimulatedStore.SELF,
              Optional.of(prefix));
      store.simulation.contextOf(SimulatedStore.SELF).send(Shard.at(0, 0), scan);
    }
    store.simulation.runFor(Duration.ofMillis(50));

    assertThat(store.otherReplies)
        .filteredOn(Shard.Keys.class::isInstance)
        .map(page -> ((Shard.Keys) page).keys())
        .containsExactly(List.of(DORMANT));
  }
}
