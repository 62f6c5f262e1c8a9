package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.coordinator.ClientShare;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B250. A library or a proxy may have sent an earlier copy, so a refused TXN is in doubt. */
class UnseenCopiesTest {
  /** In this form it is shed without being parsed. */
  private static final String TXN = "*4\r\n$3\r\nTXN\r\n$1\r\nt\r\n$3\r\nDEL\r\n$1\r\nk\r\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CLIENT SETINFO LIB-NAME redis-py",
        "CLIENT SETINFO LIB-NAME any-other",
        "HELLO 4",
        "PING; PING",
        "PING",
        "SELECT 0"
      })
  void whetherTheCoordinatorRefusesItOrItIsShed(String opening) {
    var client = new VirtualClient();
    client.send(opening);
    client.replies.clear();
    client.share = new ClientShare(2, true);

    client.send("TXN t DEL k; TXN.STATUS t; TXN t DEL k; TXN.STATUS t; " + TXN + "GET k");
    assertThat(client.open).as("the rest is shed").hasSize(2);
    client.answer(client.open.getFirst(), new CommandResult.TryAgain());
    client.answer(client.open.getFirst(), new CommandResult.TryAgain());

    assertThat(client.replies)
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("-INDOUBT", "-TRYAGAIN", "-INDOUBT", "-TRYAGAIN", "-INDOUBT", "-REFUSED");
  }
}
