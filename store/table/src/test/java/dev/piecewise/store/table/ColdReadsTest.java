package dev.piecewise.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.table.TableLeader.Prefetched;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read that must wait for the device is answered later, and in its turn. */
class ColdReadsTest {
  private static final Bytes COLD = Bytes.of("cold");
  private static final Table.Read FIRST = new Table.Read(1, 1, List.of(COLD));
  private static final Table.Read SECOND = new Table.Read(1, 2, List.of(COLD));

  private final DrivenReplica replica = new DrivenReplica(0, TableSettings.production());

  @BeforeEach
  void beginAColdRead() {
    replica.makeCold(COLD);
    lead(1);
    assertThat(replica.receive(FIRST)).isEmpty();
  }

  private void lead(long leadership) {
    replica.receive(
        new Log.BecameLeader(leadership, new LeadershipStart(LogDependency.startOf(0))));
    replica.receive(new Log.LeadershipConfirmed(leadership, 1));
  }

  @Test
  void answersKeepTheirOrder() {
    assertThat(replica.receive(SECOND)).isEmpty();
    assertThat(replica.receive(new Table.Read(1, 3, List.of(Bytes.of("warm"))))).isEmpty();
    assertThat(replica.remind(new Prefetched(SECOND))).isEmpty();

    assertThat(replica.remind(new Prefetched(FIRST)))
        .map(answer -> ((Table.Rows) answer).id())
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void aScanIsPutOffOnlyOnceAndKeepsItsTurn() {
    var scan = new Table.Scan(1, 2, COLD, Table.END, 10);
    replica.receive(scan);
    replica.receive(new Table.Read(1, 3, List.of(Bytes.of("warm"))));
    assertThat(replica.remind(new Prefetched(FIRST))).hasSize(1);
    assertThat(replica.remind(new Prefetched(scan)))
        .map(answer -> ((Table.Rows) answer).id())
        .containsExactly(2L, 3L);
  }

  @Test
  void writesGoOnMeanwhileAndShowInTheAnswer() {
    var put = new Disk.Put(COLD, 7L);
    replica.receive(new Table.Write(1, 1, List.of(put)));

    assertThat(replica.apply(put)).contains(new Table.Written(1, 1));
    assertThat(replica.remind(new Prefetched(FIRST)))
        .containsExactly(new Table.Rows(1, 1, List.of(new Disk.Row(COLD, 7L))));
  }

  @Test
  void aReadOfAnEndedLeadershipIsNeverAnswered() {
    replica.receive(SECOND);
    replica.receive(new Log.BecameFollower(Log.NOBODY));
    assertThat(replica.remind(new Prefetched(FIRST))).isEmpty();

    lead(2);
    assertThat(replica.remind(new Prefetched(SECOND))).isEmpty();
  }
}
