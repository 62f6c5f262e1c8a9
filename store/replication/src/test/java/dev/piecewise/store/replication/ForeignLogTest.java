package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.replication.checks.RaftPieces;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Raft assumes that an index and a term identify an entry, which holds only within one founding. A
 * replica cannot notice a log from another, so the node must never start one on such a disk.
 */
class ForeignLogTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final Demand DEMAND = new Demand(1, 0, 0);
  private static final String OURS = "ours";
  private static final String FOREIGN = "foreign";

  @TempDir Path traces;

  /** The disk of a founder whose first leader has logged one command. */
  private static Map<Bytes, Object> diskWith(String command) {
    var rows = new HashMap<>(Replication.foundingRows(MEMBERS));
    rows.put(ReplicaState.TERM, 1L);
    rows.put(
        Bytes.of("m").concat(Bytes.ofLong(1)),
        new RaftEntry.Configuration(
            1, 1, 0, Membership.of(MEMBERS), List.of(), RecoveryHistory.NONE));
    rows.put(Bytes.of("c").concat(Bytes.ofLong(2)), new RaftEntry.Command(command));
    return rows;
  }

  private Result searchWithFirstDisk(String command) {
    Piece replicas = RaftPieces.unstarted(RaftPieces.TINY);
    for (int node : MEMBERS) {
      replicas = replicas.startOn(Log.REPLICA.at(node, "0"), diskWith(node == 0 ? command : OURS));
    }
    return Check.named("replication.foreign-log")
        .of(
            LogPieces.promising(RaftPieces.ownedForAnyClient(replicas))
                .and(LogPieces.anyClient("0", MEMBERS, DEMAND)))
        .faults(Faults.lossy())
        .reaches(
            "every replica has applied the command",
            view ->
                view.all(Replica.class).stream()
                    .allMatch(it -> it.hasStarted() && it.status().applied() > 0))
        .search(Search.deep(Bounds.standard().timers(10), 1_000, 300))
        .run(Options.standard().threads(1).traces(traces));
  }

  @Test
  void logsOfOneHistoryKeepThePromises() {
    Result result = searchWithFirstDisk(OURS);

    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.SAMPLED);
  }

  @Test
  void oneLogOfAnotherHistoryWithEqualTermsBreaksThem() {
    Result result = searchWithFirstDisk(FOREIGN);

    assertThat(result.report()).contains("every replica applies the same commands");
  }
}
