package dev.piecewise.store.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchesTest {
  @Test
  void execIsRefusedUntilARefusedWatchHasBeenSentAgain() {
    var watches = new Watches();
    Bytes key = Bytes.of("a");

    watches.refused(new RespReply.Problem("REFUSED for now"), List.of(key));
    assertThat(watches.failure()).contains(ErrorReplies.REFUSED);

    watches
        .watch(List.of(key))
        .orElseThrow()
        .take(new CommandResult.Committed(List.of(new OpResult.Count(7))));
    assertThat(watches.failure()).isEmpty();
    assertThat(watches.conditions()).containsExactly(new Op.IfVersion(key, 7));
  }
}
