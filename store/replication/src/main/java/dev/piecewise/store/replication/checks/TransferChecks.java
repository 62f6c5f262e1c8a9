package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.replication.Raft;
import java.time.Duration;
import java.util.List;

/** Leaders are told to hand over at any time, as on nodes that are about to stop. */
final class TransferChecks {
  private static final Interface<Void> STOPPING = Interface.of("stopping node", Void.class);
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final Demand DEMAND = new Demand(12, 6, 4);

  private TransferChecks() {}

  static List<Check> all() {
    Piece stopping =
        Piece.real("stopping nodes")
            .bind(new Blueprint(List.of(STOPPING), _ -> new StoppingNode()));
    for (int node : NODES) {
      stopping = stopping.start(STOPPING.at(node, RaftScenario.NAME));
    }
    Piece replicas =
        RaftPieces.ownedForAnyClient(
            RaftPieces.replicas(RaftScenario.NAME, NODES, List.of(), RaftPieces.GATHERING)
                .and(stopping));
    Piece system =
        LogPieces.promising(replicas)
            .and(
                LogPieces.anyClient(RaftScenario.NAME, NODES, DEMAND)
                    .watchedBy("repairs", DamagedDiskMonitor::new));
    Bounds bounds = Bounds.standard().crashes(2).duplicates(10).timers(60);
    return List.of(
        RaftScenario.ofThree(DEMAND)
            .withInvariants(Check.named("replication.progress.transfer").of(system))
            .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
            .patience(10_000)
            .finishes("a leader serves, and all have caught up", RaftStates::isSettledOrExcused)
            .reachesMark("lead transferred")
            .search(RaftScenario.onceFounded(Search.deep(bounds, 2_000, 300))));
  }

  /** Names each of the first terms once, which may be too early or too late. */
  private static final class StoppingNode implements Machine<Void> {
    private static final long TERMS = 4;

    @Override
    public void start(Context context) {
      context.setTimer(1L, Duration.ofSeconds(1));
    }

    @Override
    public void remind(Object reminder, Context context) {
      long term = (Long) reminder;
      context.send(context.self(Raft.PEER), new Raft.TransferLeadership(term));
      if (term < TERMS) {
        context.setTimer(term + 1, Duration.ofSeconds(1));
      }
    }

    @Override
    public void receive(Void nothing, Context context) {}
  }
}
