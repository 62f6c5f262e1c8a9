package dev.piecewise.store.proof;

import static dev.piecewise.store.proof.DigitWorkload.A;
import static dev.piecewise.store.proof.DigitWorkload.B;
import static dev.piecewise.store.proof.DigitWorkload.TRANSACTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Event;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The controls are only as good as their judge, so it is shown each kind of wrong history. */
class SerializabilityMonitorTest {
  private static final CommandResult COMMITTED = new CommandResult.Committed(List.of());
  private static final CommandResult DECLINED =
      new CommandResult.Declined(0, OpFailure.values()[0]);

  private final SerializabilityMonitor promises = new SerializabilityMonitor();
  private long tags;

  @Test
  void aTransactionInDoubtMayShowLater() {
    answer(send(0), new CommandResult.InDoubt());
    finds(read(), 0, 0);
    finds(read(), 1, 1);
    assertThat(promises.mostFound()).isEqualTo(1);
  }

  @Test
  void aLostCommitIsCaught() {
    answer(send(0), COMMITTED);
    assertThatThrownBy(() -> finds(read(), 0, 0)).hasMessageContaining("finds every commit");
  }

  @Test
  void halfATransactionIsCaught() {
    send(0);
    assertThatThrownBy(() -> finds(read(), 1, 0)).hasMessageContaining("all together");
  }

  @Test
  void aTransactionAppliedTwiceIsCaught() {
    send(0);
    assertThatThrownBy(() -> finds(read(), 2, 2)).hasMessageContaining("at most once");
  }

  @Test
  void twoDecisionsAreCaught() {
    answer(send(3), DECLINED);
    assertThatThrownBy(() -> answer(send(3), COMMITTED)).hasMessageContaining("both ways");
  }

  @Test
  void anOverdraftIsCaught() {
    answer(send(3), COMMITTED);
    assertThatThrownBy(() -> answer(send(4), COMMITTED)).hasMessageContaining("floor");
  }

  @Test
  void aNeedlessDeclineIsCaught() {
    answer(send(3), DECLINED);
    assertThatThrownBy(() -> answer(send(4), DECLINED)).hasMessageContaining("what is false");
  }

  @Test
  void readsThatDisagreeOnTheOrderAreCaught() {
    send(0);
    send(1);
    long first = read();
    long second = read();
    finds(first, 1, 1);
    assertThatThrownBy(() -> finds(second, 10, 10)).hasMessageContaining("one order");
  }

  @Test
  void aCommitThatOvertakesAnEarlierOneIsCaught() {
    long slowRead = read();
    answer(send(0), COMMITTED);
    send(1);
    assertThatThrownBy(() -> finds(slowRead, 10, 10)).hasMessageContaining("real-time order");
  }

  private long send(int transaction) {
    return ask(TRANSACTIONS.get(transaction));
  }

  private long read() {
    return ask(new Command.Run(List.of(new Op.Get(A), new Op.Get(B))));
  }

  private void finds(long tag, long a, long b) {
    answer(tag, new CommandResult.Committed(List.of(value(a), value(b))));
  }

  private static OpResult value(long number) {
    return new OpResult.Value(Optional.of(Decimal.format(number)));
  }

  private long ask(Command command) {
    var request = new Store.Request(Store.CLIENT.at(0), ++tags, command);
    promises.observe(new Event.Delivered(Store.COORDINATOR.at(0), request));
    return tags;
  }

  private void answer(long tag, CommandResult commandResult) {
    var reply = new Store.Reply(tag, commandResult);
    promises.observe(new Event.Sent(Store.CLIENT.at(0), reply, Store.COORDINATOR.at(0)));
  }
}
