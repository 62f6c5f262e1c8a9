package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A cursor that names no place neither ends its scan nor begins it again. B255 and B256. */
class LostCursorTest {
  private static final CommandResult LOST = new CommandResult.Keys(KeyRanges.LOST, List.of());

  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0))));

  @Test
  void oneOfAnotherKind() {
    assertThat(answerTo(new Command.Scan(ScanCursors.END + 5, 10), ScanCursors.END))
        .isEqualTo(LOST);
  }

  @Test
  void oneWhoseKeyIsForgotten() {
    var scan =
        new Command.Scan(KeyRanges.cursorAfter(Bytes.of("{a}1")), 10, Optional.of(Bytes.of("{a}")));
    assertThat(answerTo(scan, KeyRanges.LOST)).isEqualTo(LOST);
  }

  private CommandResult answerTo(Command.Scan scan, long nextByTheShard) {
    rig.ask(scan);
    rig.tell(
        new Shard.Keys(rig.sent(Shard.Scan.class).getLast().attempt(), List.of(), nextByTheShard));
    return rig.replies.getFirst().answer();
  }
}
