package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.acl.AccessControl;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A guard also stops the plain writes that were let in before it, and have not begun. */
class NewGuardTest {
  private final AccessControl control = AccessControl.withoutUsers(_ -> false);
  private final VirtualClient client = new VirtualClient(control);

  @Test
  void aWaitingWriteDoesNotRun() {
    client.send("TXN t DEL k; INCR ledger:a; MULTI; INCR ledger:b; EXEC");
    guard("ledger:*");
    commitOldest();

    assertThat(client.open).isEmpty();
    assertThat(words()).containsExactly("+COMMITTED", "-REFUSED", "+OK", "+QUEUED", "-REFUSED");
  }

  @Test
  void anOpenMultiAborts() {
    client.send("MULTI; INCR ledger:a");
    guard("ledger:*");
    client.pass(10);
    client.send("EXEC; MULTI; INCR other; INCR ledger:a; EXEC");

    assertThat(client.open).isEmpty();
    assertThat(words())
        .containsExactly("+OK", "+QUEUED", "-EXECABORT", "+OK", "+QUEUED", "-NOPERM", "-EXECABORT");
  }

  @Test
  void transactionsGoOn() {
    client.send("TXN t DEL ledger:a; TXN u DEL ledger:a");
    guard("ledger:*");
    commitOldest();
    commitOldest();

    assertThat(words()).containsExactly("+COMMITTED", "+COMMITTED");
  }

  @Test
  void theRemovalOfAGuardRefusesNothing() {
    guard("ledger:*");
    client.send("TXN t DEL k; INCR other");
    control.learn(UserList.NONE.withGuards(List.of(), 2), true);
    commitOldest();

    assertThat(client.open).hasSize(1);
  }

  private void guard(String pattern) {
    control.learn(UserList.NONE.withGuards(List.of(pattern), 1), true);
  }

  private void commitOldest() {
    client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
  }

  private List<String> words() {
    return client.replies.stream().map(reply -> reply.split(" ", -1)[0]).toList();
  }
}
