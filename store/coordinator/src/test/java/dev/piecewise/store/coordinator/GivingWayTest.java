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
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One client. The shard of "a" answers at once, and that of "b" answers only probes. */
class GivingWayTest {
  private static final Bytes PROMPT = Bytes.of("a");
  private static final Bytes LATE = Bytes.of("b");
  private static final Command COPY = transactionOn(PROMPT);

  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));
  private long tags;

  @Test
  void aResendingClientsLateRequestsAreAnsweredBeforeItWouldResendThoseBehindThem() {
    long first = ask(readOf(LATE));
    sendFor(350, COPY);
    assertThat(answerTo(first)).isEmpty();
    sendFor(250, COPY);
    assertThat(answerTo(first)).contains(new CommandResult.TryAgain());

    long next = ask(transactionOn(LATE));
    sendFor(50, COPY);
    assertThat(answerTo(next)).isEmpty();
    sendFor(30, COPY);
    assertThat(answerTo(next)).contains(new CommandResult.InDoubt());
  }

  @Test
  void aClientThatSendsNoCopiesWaits() {
    long late = ask(transactionOn(LATE));
    sendFor(1_000, readOf(PROMPT));
    assertThat(answerTo(late)).isEmpty();
  }

  @Test
  void aRequestThatHoldsUpNothingWaits() {
    ask(readOf(LATE));
    sendFor(600, COPY);
    long lone = ask(transactionOn(LATE));
    rig.pass(500);
    assertThat(answerTo(lone)).isEmpty();
  }

  @Test
  void aWriteWithoutAnIdWaits() {
    long plain = ask(new Command.Run(List.of(new Op.Add(LATE, 1))));
    sendFor(1_000, COPY);
    assertThat(answerTo(plain)).isEmpty();
  }

  @Test
  void copiesJustAfterAStallHaveTheirClientShedToWhatTheWindowsCanBegin() {
    ask(readOf(LATE));
    sendFor(50, COPY);
    assertThat(share().isShed()).isFalse();

    rig.lag(300);
    sendFor(10, COPY);
    assertThat(share().isShed()).isTrue();
    assertThat(share().unanswered()).isBetween(16, 100);
  }

  private ClientShare share() {
    return rig.coordinator.shareOf(rig.self(Store.CLIENT));
  }

  private static Command readOf(Bytes key) {
    return new Command.Run(List.of(new Op.Get(key)));
  }

  private static Command transactionOn(Bytes key) {
    return new Command.RunOnce(key, Command.RunOnce.NO_DEADLINE, List.of(new Op.Add(key, 1)));
  }

  private long ask(Command command) {
    rig.tell(new Store.Request(rig.self(Store.CLIENT), ++tags, command, false, Rig.FAR_OFF));
    return tags;
  }

  private Optional<CommandResult> answerTo(long tag) {
    return rig.replies.stream().filter(it -> it.tag() == tag).map(Store.Reply::answer).findAny();
  }

  private void sendFor(int millis, Command command) {
    for (int passed = 0; passed < millis; passed += 5) {
      ask(command);
      while (!rig.sent.isEmpty()) {
        serve(rig.sent.removeFirst());
      }
      rig.pass(5);
    }
  }

  private void serve(Rig.Sent sent) {
    switch (sent.message()) {
      case Shard.Probe _ -> rig.tell(new Shard.Leader(0, 0, 0));
      case Shard.Withdraw check ->
          rig.tell(
              new Shard.Voted(check.attempt(), check.slot(), Vote.Refused.CONFLICT, Rig.POSITION));
      case Shard.Read read when sent.to().node() == 3 -> vote(read.attempt(), read.part());
      case Shard.Prepare it when sent.to().node() == 3 -> vote(it.attempt(), it.part());
      default -> {}
    }
  }

  private void vote(AttemptId attempt, Subtransaction part) {
    Vote vote =
        part.claim().isPresent()
            ? new Vote.Known(part.claim().get().outcome())
            : new Vote.Yes(List.of(new OpResult.Value(Optional.empty())));
    rig.tell(new Shard.Voted(attempt, part.slot(), vote, Rig.POSITION));
  }
}
