package dev.piecewise.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator restarts the log from a replica whose copy has chunks from two positions. */
class TornTableTest {
  private static final Bytes MIDDLE = Bytes.of("m");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theClientIsToldUnlessTheLogHadCaughtUpWithEveryChunk(boolean caughtUp) {
    var replica = new DrivenReplica(1, TableSettings.savingEvery(100));
    replica.receive(new Log.FetchSnapshot(0, 5));
    replica.receive(new SnapshotTransfer.Chunk(Bytes.EMPTY, MIDDLE, List.of(), 5, Log.NO_STAMP));
    replica.receive(new SnapshotTransfer.Chunk(MIDDLE, Table.END, List.of(), 6, Log.NO_STAMP));
    if (caughtUp) {
      replica.apply(new Disk.Delete(MIDDLE));
    }

    replica.receive(new Log.SkipTo(1_000));

    assertThat(
            replica
                .receive(new Log.BecameLeader(1, new LeadershipStart(LogDependency.startOf(0))))
                .contains(new Table.Torn(1)))
        .isEqualTo(!caughtUp);
  }
}
