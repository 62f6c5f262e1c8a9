package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A queue that moves, but only by ten requests a second, on a thread whose ticks are late. */
class WideReadsTest {
  private static final int REQUESTS = 300;

  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0))));
  private int served;

  @Test
  void aCrowdsWideReadsAreRefusedOnceTheyHaveHadNoTurnForFourSeconds() {
    ask(REQUESTS, reads(32));
    rig.ask(new Command.Run(List.of(new Op.Add(Bytes.of("other"), 1))));
    serveForTenths(39);
    assertThat(rig.answers).doesNotContain(new CommandResult.TryAgain());

    // Those that have begun take two seconds more. All of them would take thirty.
    serveForTenths(31);
    assertThat(rig.answers).hasSize(REQUESTS + 1).contains(new CommandResult.TryAgain());
    assertThat(rig.replies)
        .anyMatch(reply -> reply.tag() == 0 && reply.answer() instanceof CommandResult.Committed);
  }

  @Test
  void butThoseOfClientsThatGetTheirTurnsWait() {
    ask(10, reads(32));
    allAreServed();
  }

  @Test
  void andSoDoNarrowReads() {
    ask(REQUESTS, reads(31));
    allAreServed();
  }

  @Test
  void andWideWrites() {
    ask(REQUESTS, Collections.nCopies(32, new Op.Add(Bytes.of("k"), 1)));
    allAreServed();
  }

  private static List<Op> reads(int keys) {
    return IntStream.range(0, keys).<Op>mapToObj(key -> new Op.Get(Bytes.of("k" + key))).toList();
  }

  private void ask(int clients, List<Op> ops) {
    for (int tag = 1; tag <= REQUESTS; tag++) {
      var client = Store.CLIENT.at(9, "client " + tag % clients);
      rig.tell(new Store.Request(client, tag, new Command.Run(ops), true));
    }
  }

  private void allAreServed() {
    serveForTenths(2 * REQUESTS);
    assertThat(rig.answers).hasSize(REQUESTS).allMatch(CommandResult.Committed.class::isInstance);
  }

  private void serveForTenths(int tenths) {
    for (int tenth = 0; tenth < tenths; tenth++) {
      rig.lag(90);
      rig.pass(10);
      for (int answers = rig.answers.size(); rig.answers.size() == answers; served++) {
        if (served == rig.sent.size()) {
          break;
        }
        switch (rig.sent.get(served).message()) {
          case Shard.Read read -> vote(read.attempt(), read.part());
          case Shard.Prepare prepare -> vote(prepare.attempt(), prepare.part());
          case Shard.Withdraw check ->
              rig.tell(new Shard.Voted(check.attempt(), check.slot(), Vote.Refused.CONFLICT));
          default -> {}
        }
      }
    }
  }

  private void vote(AttemptId attemptId, Subtransaction subtransaction) {
    List<OpResult> results = Collections.nCopies(subtransaction.ops().size(), OpResult.DONE);
    rig.tell(new Shard.Voted(attemptId, subtransaction.slot(), new Vote.Yes(results)));
  }
}
