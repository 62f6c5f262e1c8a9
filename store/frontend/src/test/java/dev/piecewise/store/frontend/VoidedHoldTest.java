package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoidedHoldTest {
  private static final CommandResult COMMITTED = new CommandResult.Committed(List.of());

  private final VirtualClient client = new VirtualClient();

  @Test
  void neitherTheReplyNorAReadOfTheTargetComesBeforeTheHoldHasEnded() {
    client.send("TXN t RETURNAT {a}hold 0 {a}; GET {a}");
    client.answer(client.open.getFirst(), COMMITTED);
    assertThat(client.replies).isEmpty();
    assertThat(client.open)
        .singleElement()
        .extracting(it -> it.command())
        .isEqualTo(new Command.Run(List.of(new Op.Exists(Bytes.of("{a}hold")))));
    client.answer(
        client.open.getFirst(), new CommandResult.Committed(List.of(new OpResult.Count(0))));
    assertThat(client.replies).containsExactly("+COMMITTED");
    assertThat(client.open).hasSize(1);
  }

  @Test
  void itIsInDoubtIfTheHoldCannotBeRead() {
    client.send("TXN t EXPIREAT {a}hold 0");
    client.answer(client.open.getFirst(), COMMITTED);
    client.answer(client.open.getFirst(), new CommandResult.TryAgain());
    assertThat(client.replies).singleElement().asString().startsWith("-INDOUBT");
  }
}
