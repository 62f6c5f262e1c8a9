package dev.piecewise.store.replication.checks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.Logs;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator gains, and risks, by vouching for suspects. */
class OperatorTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final Interface<String> OPERATOR = Interface.of("operator", String.class);

  @TempDir Path traces;

  /** Vouches for every replica, again and again. */
  static final class Operator implements Machine<String>, Spontaneous {
    @Override
    public void receive(String message, Context context) {}

    @Override
    public void offer(Actions actions) {
      for (int node : MEMBERS) {
        actions.will(
            "vouch for " + node,
            context -> context.send(Raft.PEER.at(node), new Raft.AcceptRisk()));
      }
    }
  }

  @Test
  void twoRestartedReplicasServeWithoutTheThirdOnceVouchedFor() {
    Check check =
        withOperator(Crash.INTACT_DISK, Crash.FOR_GOOD)
            .reaches("one gone", view -> view.crashes() == 3 && States.client(view).gone() == 1)
            .finishes("served", view -> States.isSettled(view) || States.client(view).gone() > 1);

    CheckTests.assertPasses(check, options());
  }

  @Test
  void vouchingForAnEmptyDiskCanLoseCommands() {
    var result = withOperator(Crash.EMPTY_DISK).run(options());

    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATED);
    assertThat(result.report()).contains("lacks a commit");
  }

  private static Check withOperator(Crash... crashes) {
    Piece replicas =
        Piece.real("replication").bind(_ -> new Replica(Replicas.TINY), Log.REPLICA, Raft.PEER);
    for (int node : MEMBERS) {
      replicas = replicas.startOn(Log.REPLICA.at(node), Replication.foundingRows(MEMBERS));
    }
    Piece operator = Piece.model("operator").bind(_ -> new Operator(), OPERATOR);
    Piece clients = Logs.anyClient("", MEMBERS, new Demand(3, 0, 0));
    return Invariants.addTo(Check.named("operator"))
        .of(replicas.and(clients).and(operator.start(OPERATOR.at(9))))
        .faults(Faults.lossy().crashing(crashes).onNodes(0, 1, 2))
        .search(Search.deep(Bounds.standard().crashes(3).damagedDisks(1).timers(20), 500, 400));
  }

  private Options options() {
    return Options.standard().threads(1).traces(traces);
  }
}
