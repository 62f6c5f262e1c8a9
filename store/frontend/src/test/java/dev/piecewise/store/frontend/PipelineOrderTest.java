package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which pipelined commands are under way together. */
class PipelineOrderTest {
  private final VirtualClient client = new VirtualClient();

  /** B2094. */
  @Test
  void aReadOfAStreamWaitsForTheVoidThatAddsToIt() {
    client.send("TXN t RETURNAT {a}hold 0 {a} ENTRY {a}lines text; XLEN {a}lines");
    assertThat(client.open).hasSize(1);
    client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
    assertThat(client.open).hasSize(1);
    client.answer(
        client.open.getFirst(), new CommandResult.Committed(List.of(new OpResult.Count(0))));
    assertThat(client.replies).containsExactly("+COMMITTED");
    assertThat(client.open).hasSize(1);
  }

  /** B2095. */
  @ParameterizedTest
  @ValueSource(
      strings = {"TTL k", "PTTL k", "EXPIRETIME k", "PEXPIRETIME k", "GETEX k", "SETRANGE k 0 ''"})
  void aCommandThatIsNoReadKeepsItsOrderThoughItWritesNothing(String command) {
    client.send("TXN t ADD other 1; " + command + "; TXN u PERSIST k");
    assertThat(client.open).hasSize(1);
    client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
    assertThat(client.open).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"GET k", "MGET k", "EXISTS k", "TYPE k", "STRLEN k", "GETRANGE k 0 1", "XLEN k"})
  void aReadRunsTogetherWithTransactions(String read) {
    client.send("TXN t ADD other 1; " + read + "; TXN u PERSIST k");
    assertThat(client.open).hasSize(3);
  }
}
