package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A request is answered within 2 s by the clock, however late the ticks are. */
class DeadlinesTest {
  private static final int REQUESTS = 300;
  private static final Command WRITE = new Command.Run(List.of(new Op.Add(Bytes.of("k"), 1)));
  private static final CommandResult REFUSED = new CommandResult.TryAgain();

  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0))));
  private int served;

  @Test
  void aReadThatIsQueuedBehindLaterCallsIsRefusedOnTime() {
    var rig = new Rig(ShardMap.even(List.of(List.of(0), List.of(1))));
    var read = new Command.Run(List.of(new Op.Get(Bytes.of("a")), new Op.Get(Bytes.of("{a}2"))));
    for (int tag = 1; tag <= 1_000; tag++) {
      rig.tell(new Store.Request(rig.self(Store.CLIENT), tag % 1_000, read, true, Rig.FAR_OFF));
    }

    for (int tick = 0; tick < 170; tick++) {
      rig.pass(10);
      rig.tell(new Shard.Leader(1, 1, 1));
    }

    assertThat(rig.replies)
        .contains(new Store.Reply(0, new CommandResult.TryAgain()))
        .hasSizeLessThan(100);
  }

  @Test
  void aReadThatIsAskedAfterLaterCallsDoesNotWaitForThemToBeTimed() {
    var rig = new Rig(ShardMap.even(List.of(List.of(0), List.of(1))));
    Ref<Store.Reply> client = rig.self(Store.CLIENT);
    var write = new Command.Run(List.of(new Op.Add(Bytes.of("a"), 1)));
    var read = new Command.Run(List.of(new Op.Get(Bytes.of("a")), new Op.Get(Bytes.of("b"))));
    rig.tell(new Store.Request(client, 3, write, true, Rig.FAR_OFF));
    rig.tell(new Store.Request(client, 2, read, true, Rig.FAR_OFF));
    rig.lag(1_200);
    var firstPass =
        new Vote.Yes(List.of(new OpResult.Value(Optional.empty()), new OpResult.Count(1)));
    for (Shard.JointRead part : rig.sent(Shard.JointRead.class)) {
      rig.tell(
          new Shard.Voted(
              part.read().attempt(), part.read().part().slot(), firstPass, Rig.POSITION));
    }

    rig.pass(300);

    assertThat(rig.sent(Shard.JointRead.class)).hasSizeGreaterThanOrEqualTo(4);
    assertThat(rig.replies).containsExactly(new Store.Reply(2, new CommandResult.TryAgain()));
  }

  @Test
  void aWriteIsWithdrawnAfterOneAndAHalfSecondsAndInDoubtWithinTwo() {
    rig.ask(WRITE);
    passWithLateTicks(1_400);
    assertThat(rig.sent(Shard.Withdraw.class)).isEmpty();
    passWithLateTicks(100);
    assertThat(rig.sent(Shard.Withdraw.class)).hasSize(1);
    passWithLateTicks(400);
    assertThat(rig.answers).isEmpty();
    passWithLateTicks(100);
    assertThat(rig.answers).containsExactly(new CommandResult.InDoubt());
  }

  @Test
  void afterAPauseOpenAttemptsAreWithdrawnAndNothingBegins() {
    IntStream.range(0, REQUESTS).forEach(_ -> rig.ask(WRITE));
    List<Shard.Prepare> begun = rig.sent(Shard.Prepare.class);

    rig.lag(2_010);
    vote(begun.getFirst().attempt(), begun.getFirst().part().slot(), Vote.Refused.CONFLICT);
    rig.pass(20);

    assertThat(rig.sent(Shard.Prepare.class)).isEqualTo(begun);
    assertThat(rig.sent(Shard.Withdraw.class)).hasSize(begun.size() - 1);
    assertThat(rig.answers).hasSize(REQUESTS);
  }

  @Test
  void aRequestsTimeCountsOnlyOnceTheEarlierOnesOfItsClientAreAnswered() {
    IntStream.range(0, 3).forEach(_ -> rig.ask(WRITE));
    for (Shard.Prepare prepare : rig.sent(Shard.Prepare.class)) {
      passWithLateTicks(1_400);
      sayYes(prepare.attempt(), prepare.part());
    }

    assertThat(rig.sent(Shard.Withdraw.class)).isEmpty();
    assertThat(rig.answers).hasSize(3).allMatch(CommandResult.Committed.class::isInstance);
  }

  /** B198. */
  @Test
  void aWriteThatAShardTurnsOutOfAHotKeysQueueIsTriedAgain() {
    rig.ask(WRITE);
    for (int tick = 0; tick < 50; tick++) {
      rig.pass(10);
      rig.tell(new Shard.Leader(0, 0, 0));
    }
    Shard.Prepare first = rig.sent(Shard.Prepare.class).getLast();
    vote(first.attempt(), first.part().slot(), Vote.Refused.BUSY);

    Shard.Prepare second = rig.sent(Shard.Prepare.class).getLast();
    assertThat(second.attempt()).isNotEqualTo(first.attempt());
    assertThat(second.age()).isEqualTo(first.age());
    assertThat(rig.answers).isEmpty();

    vote(second.attempt(), second.part().slot(), Vote.Refused.BUSY);
    assertThat(rig.answers).as("a refusal at once is overload").containsExactly(REFUSED);
  }

  /** B2205. */
  @Test
  void thatHoldsIfThisThreadStoodStillMeanwhile() {
    rig.ask(WRITE);
    Shard.Prepare first = rig.sent(Shard.Prepare.class).getLast();
    rig.lag(750);
    vote(first.attempt(), first.part().slot(), Vote.Refused.BUSY);

    assertThat(rig.answers).isEmpty();
    Shard.Prepare second = rig.sent(Shard.Prepare.class).getLast();
    sayYes(second.attempt(), second.part());
    assertThat(rig.answers).singleElement().isInstanceOf(CommandResult.Committed.class);
  }

  @Test
  void aCountGoesOnForAsLongAsShardsAnswer() {
    rig.ask(new Command.CountKeys());
    for (int slot = 0; slot < 16_384; slot += 4_096) {
      rig.lag(1_000);
      AttemptId attempt = rig.sent(Shard.Count.class).getLast().attempt();
      rig.tell(new Shard.Counted(attempt, new SlotRange(slot, slot + 4_095), 1));
    }

    assertThat(rig.answers).containsExactly(new CommandResult.Size(4));
  }

  static Stream<Named<List<Op>>> work() {
    return Stream.of(
        Named.of("wide reads", reads(32)),
        Named.of("narrow reads", reads(31)),
        Named.of("wide writes", Collections.nCopies(32, new Op.Add(Bytes.of("k"), 1))));
  }

  /** B126: to serve them all would take ten seconds, long after the clients have gone. */
  @ParameterizedTest
  @MethodSource("work")
  void aCrowdIsAnsweredWithinTwoSecondsThoughItsQueueMoves(List<Op> ops) {
    ask(REQUESTS, ops);
    rig.ask(WRITE);
    serveForTenths(13);
    assertThat(rig.answers).hasSize(39).doesNotContain(REFUSED);

    serveForTenths(7);
    assertThat(rig.answers).as("with the write behind the crowd").hasSize(REQUESTS + 1);
    assertThat(rig.replies)
        .as("that write has passed the crowd")
        .anyMatch(reply -> reply.tag() == 0 && reply.answer() instanceof CommandResult.Committed);
    rig.ask(WRITE);
    serveForTenths(15);
    assertThat(rig.answers)
        .hasSize(REQUESTS + 2)
        .last()
        .isInstanceOf(CommandResult.Committed.class);
  }

  @ParameterizedTest
  @MethodSource("work")
  void butTheLongPipelinesOfClientsThatGetTheirTurnsAreNotRefused(List<Op> ops) {
    ask(10, ops);
    serveForTenths(2 * REQUESTS);

    assertThat(rig.answers).hasSize(REQUESTS).allMatch(CommandResult.Committed.class::isInstance);
  }

  private static List<Op> reads(int keys) {
    return IntStream.range(0, keys).<Op>mapToObj(key -> new Op.Get(Bytes.of("k" + key))).toList();
  }

  private void ask(int clients, List<Op> ops) {
    for (int tag = 1; tag <= REQUESTS; tag++) {
      var client = Store.CLIENT.at(9, "client " + tag % clients);
      rig.tell(new Store.Request(client, tag, new Command.Run(ops), true, Rig.FAR_OFF));
    }
  }

  private void passWithLateTicks(int millis) {
    for (int tenth = 0; tenth < millis / 100; tenth++) {
      rig.lag(90);
      rig.pass(10);
    }
  }

  /** The shard answers three requests in each tenth of a second. */
  private void serveForTenths(int tenths) {
    for (int tenth = 0; tenth < tenths; tenth++) {
      passWithLateTicks(100);
      for (int answers = rig.answers.size();
          rig.answers.size() < answers + 3 && served < rig.sent.size();
          served++) {
        switch (rig.sent.get(served).message()) {
          case Shard.Read read -> sayYes(read.attempt(), read.part());
          case Shard.Prepare prepare -> sayYes(prepare.attempt(), prepare.part());
          case Shard.Withdraw check -> vote(check.attempt(), check.slot(), Vote.Refused.CONFLICT);
          default -> {}
        }
      }
    }
  }

  private void sayYes(AttemptId attempt, Subtransaction part) {
    vote(attempt, part.slot(), new Vote.Yes(Collections.nCopies(part.ops().size(), OpResult.DONE)));
  }

  private void vote(AttemptId attempt, int slot, Vote vote) {
    rig.tell(new Shard.Voted(attempt, slot, vote, Rig.POSITION));
  }
}
