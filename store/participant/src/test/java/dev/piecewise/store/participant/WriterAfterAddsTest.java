package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** See journal/bug-2005-debt-to-adds.md. */
class WriterAfterAddsTest {
  private static final Bytes HOT = Bytes.of("b");
  private static final Bytes ELSEWHERE = Bytes.of("a");

  private final SimulatedStore store =
      new SimulatedStore(2, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));

  @Test
  void aKeyThatIsAlwaysReadTakesWritersOnceItsAddsHaveEnded() {
    store.run(new Op.Add(HOT, 1));
    for (int millis = 0; millis < 1_000; millis++) {
      store.simulation.after(1_000L * millis, () -> acrossShards(new Op.Get(HOT)));
    }
    store.simulation.runFor(Duration.ofMillis(100));
    acrossShards(new Op.Increment(HOT, 1));
    store.simulation.runFor(Duration.ofMillis(1));
    for (int add = 0; add < 100; add++) {
      acrossShards(new Op.Add(HOT, 1));
    }
    store.simulation.runFor(Duration.ofMillis(2));
    acrossShards(new Op.Increment(HOT, 1));
    store.simulation.runFor(Duration.ofMillis(200));
    assertThat(store.simulation.marked("refused a writer among adds")).isPositive();

    List<Vote> votes = acrossShards(new Op.Increment(HOT, 1));
    store.simulation.runFor(Duration.ofMillis(100));
    assertThat(votes).hasSize(2).hasOnlyElementsOfType(Vote.Yes.class);
  }

  /** The list gets the votes of the last attempt. */
  private List<Vote> acrossShards(Op op) {
    var votes = new ArrayList<Vote>();
    store.transact(
        store.cut(Optional.empty(), List.of(op, new Op.Add(ELSEWHERE, 1))), votes::addAll);
    return votes;
  }
}
