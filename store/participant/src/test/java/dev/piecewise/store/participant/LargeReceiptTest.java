package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transaction with an id, whose reads pass the limits on reading and on examining. */
class LargeReceiptTest {
  private static final int READS = 20;

  private final SimulatedStore store =
      new SimulatedStore(2, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
  private final Bytes large = Bytes.wrap(new byte[1 << 20]);
  private final List<Op> ops = new ArrayList<>();

  @BeforeEach
  void fill() {
    for (int number = 0; number < READS; number++) {
      ops.add(new Op.Get(Bytes.of("{a}" + number)));
      store.run(new Op.Set(ops.getLast().key(), large));
    }
    ops.add(new Op.IfEquals(ops.getLast().key(), large));
  }

  @Test
  void isDeclinedForItsReceiptIfAllElseHolds() {
    assertThat(votesUnder("{a}id"))
        .containsExactly(new Vote.Declined(ops.size(), OpFailure.TOO_LONG));
  }

  @Test
  void andOtherwiseAtItsFalseOperation() {
    ops.add(new Op.Add(Bytes.of("{a}empty"), -1, 0));

    var declined = new Vote.Declined(ops.size() - 1, OpFailure.CONDITION);
    assertThat(votesUnder("{a}id")).containsExactly(declined);
    assertThat(votesUnder("{b}id")).hasSize(2).contains(declined);
  }

  @Test
  void aShardThatLacksTheIdReadsEnoughToShowThatTheReceiptIsTooLong() {
    assertThat(votesUnder("{b}id"))
        .hasSize(2)
        .allMatch(Vote.Yes.class::isInstance)
        .anyMatch(vote -> !Receipts.fits(((Vote.Yes) vote).results()));
  }

  private List<Vote> votesUnder(String id) {
    var outcome =
        new RecordedOutcome(
            Bytes.EMPTY,
            RecordedOutcome.NO_DEADLINE,
            RecordedOutcome.COMMITTED,
            Collections.nCopies(READS, Receipts.BLANK));
    var votes = new ArrayList<Vote>();
    store.transact(
        store.cut(Optional.of(new Subtransaction.IdClaim(Bytes.of(id), outcome)), ops),
        votes::addAll);
    store.simulation.runFor(Duration.ofSeconds(1));
    return votes;
  }
}
