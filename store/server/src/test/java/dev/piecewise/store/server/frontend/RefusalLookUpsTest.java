package dev.piecewise.store.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.store.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B250. */
class RefusalLookUpsTest {
  @Test
  void afterAPauseOnlyAnIdWithoutAnOutcomeIsToldThatNothingHappened(@TempDir Path folder)
      throws IOException {
    try (var door = new Doorstep(folder, 2, 1 << 20)) {
      assertThat(door.connect().send("TXN paid DEL k\r\n").lines(1)).containsExactly("+COMMITTED");

      var resender =
          door.whilePaused(
              () -> {
                var client =
                    door.connect().send("TXN paid DEL k\r\nTXN new DEL k\r\nTXN stuck DEL k\r\n");
                return new CompletableFuture<Doorstep.Client>()
                    .completeOnTimeout(client, 2_500, TimeUnit.MILLISECONDS)
                    .join();
              });

      assertThat(resender.lines(3))
          .map(line -> line.split(" ", -1)[0])
          .containsExactly("-INDOUBT", "-TRYAGAIN", "-INDOUBT");
    }
  }

  @Test
  void soItIsAfterAMissedDeadline() {
    var client = new VirtualClient();
    client.lookUps = RefusalLookUps.Need.IF_POSSIBLE;
    client.send("TXN paid DEL k");
    client.pass(1_500);
    client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
    assertThat(client.replies).singleElement().asString().startsWith("-INDOUBT");
  }

  @ParameterizedTest
  @CsvSource({"IF_POSSIBLE, -TRYAGAIN", "ALWAYS, -INDOUBT"})
  void aLookUpThatFailsDoesNotMakeTheReplyLate(RefusalLookUps.Need need, String reply) {
    var client = new VirtualClient();
    client.lookUps = need;
    client.send("TXN id DEL k");
    client.pass(1_900);
    assertThat(client.replies).singleElement().asString().startsWith(reply);
  }
}
