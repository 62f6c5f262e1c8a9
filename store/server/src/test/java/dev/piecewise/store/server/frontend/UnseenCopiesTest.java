package dev.piecewise.store.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.coordinator.ClientShare;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B250. Only a caller that sends every copy of a TXN itself is told that one had no effect. */
class UnseenCopiesTest {
  /** In this form it is shed without being parsed. */
  private static final String TXN = "*4\r\n$3\r\nTXN\r\n$1\r\nt\r\n$3\r\nDEL\r\n$1\r\nk\r\n";

  @ParameterizedTest
  @CsvSource({
    "CLIENT SETINFO LIB-NAME redis-py, -INDOUBT",
    "CLIENT SETINFO LIB-NAME any-other, -INDOUBT",
    "HELLO 4, -INDOUBT",
    "PING; PING, -INDOUBT",
    "PING, -TRYAGAIN",
    "SELECT 0, -TRYAGAIN"
  })
  void whetherTheCoordinatorRefusesItOrItIsShed(String opening, String word) {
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
        .containsExactly(word, "-TRYAGAIN", word, "-TRYAGAIN", word, "-REFUSED");
  }
}
