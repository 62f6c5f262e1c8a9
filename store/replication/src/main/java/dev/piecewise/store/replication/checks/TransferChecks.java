package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Leaders hand over at any time, as on nodes that are about to stop, or are slow. */
final class TransferChecks {
  private static final Interface<Void> STOPPING = Interface.of("stopping node", Void.class);
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final Demand DEMAND = new Demand(12, 6, 4);

  private static final Bounds BOUNDS = Bounds.standard().crashes(2).duplicates(10).timers(60);

  private TransferChecks() {}

  static List<Check> all() {
    return List.of(
        check("transfer", "stopping nodes", StoppingNode::new)
            .finishes("a leader serves, and all have caught up", RaftStates::isSettledOrExcused)
            .reachesMark("lead transferred")
            .search(RaftScenario.onceFounded(Search.deep(BOUNDS, 2_000, 300))),
        check("fitness", "any health", AnyHealth::new)
            .finishes("a slow node leads only if no other is fit", TransferChecks::isLedWell)
            .reachesMark("lead left by a slow node", "lead handed over")
            .search(RaftScenario.onceFounded(Search.deep(BOUNDS, 400, 300))));
  }

  private static Check check(String name, String nodesName, Supplier<Machine<Void>> node) {
    Piece nodes = Piece.real(nodesName).bind(new Blueprint(List.of(STOPPING), _ -> node.get()));
    for (int id : NODES) {
      nodes = nodes.start(STOPPING.at(id, RaftScenario.NAME));
    }
    Piece replicas =
        RaftPieces.ownedForAnyClient(
            RaftPieces.replicas(RaftScenario.NAME, NODES, List.of(), RaftPieces.GATHERING)
                .and(nodes));
    Piece system =
        LogPieces.promising(replicas)
            .and(
                LogPieces.anyClient(RaftScenario.NAME, NODES, DEMAND)
                    .watchedBy("repairs", DamagedDiskMonitor::new));
    return RaftScenario.ofThree(DEMAND)
        .withInvariants(Check.named("replication.progress." + name).of(system))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .patience(10_000);
  }

  private static boolean isLedWell(View view) {
    List<AnyHealth> nodes = view.all(AnyHealth.class);
    boolean isAnyFit = nodes.stream().anyMatch(it -> it.fitness == Fitness.FIT);
    boolean slowOneLeads =
        view.all(Replica.class).stream()
            .filter(it -> it.hasStarted() && it.status().elected())
            .map(it -> view.at(STOPPING.at(it.status().node(), RaftScenario.NAME), AnyHealth.class))
            .anyMatch(it -> it != null && it.fitness == Fitness.SLOW);
    return nodes.stream().allMatch(it -> it.changesLeft == 0)
        && RaftStates.isSettledOrExcused(view)
        && !(isAnyFit && slowOneLeads);
  }

  /** The model of a node's health monitor: any few verdicts, of which the last is repeated. */
  private static final class AnyHealth implements Machine<Void> {
    private record Tick() {}

    private int changesLeft = 2;
    private Fitness fitness = Fitness.FIT;

    @Override
    public void start(Context context) {
      context.setTimer(new Tick(), Duration.ofMillis(500));
    }

    @Override
    public void remind(Object reminder, Context context) {
      if (changesLeft > 0) {
        changesLeft--;
        fitness = context.choose(List.of(Fitness.values()));
      }
      context.send(context.self(Log.REPLICA), new Log.SetFitness(fitness));
      if (changesLeft > 0 || fitness != Fitness.FIT) {
        start(context);
      }
    }

    @Override
    public void receive(Void nothing, Context context) {}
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
