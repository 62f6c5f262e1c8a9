package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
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
import java.util.List;

/** An operator vouches for suspects, at the risk of what their disks have lost. */
final class Vouching {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final Interface<String> OPERATOR = Interface.of("operator", String.class);

  private Vouching() {}

  /** Vouches for every replica, again and again. */
  private static final class Operator implements Machine<String>, Spontaneous {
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

  /** Two restarted replicas serve without the third, once they are vouched for. */
  static Check check() {
    return withOperator(Crash.INTACT_DISK, Crash.FOR_GOOD)
        .reaches("one gone", view -> view.crashes() == 3 && States.client(view).gone() == 1)
        .patience(10_000)
        .finishes("served", view -> States.isSettled(view) || States.client(view).gone() > 1);
  }

  static Check withOperator(Crash... crashes) {
    Piece replicas =
        Piece.real("replication").bind(_ -> new Replica(Replicas.TINY), Log.REPLICA, Raft.PEER);
    for (int node : MEMBERS) {
      replicas = replicas.startOn(Log.REPLICA.at(node), Replication.foundingRows(MEMBERS));
    }
    Piece operator = Piece.model("operator").bind(_ -> new Operator(), OPERATOR);
    Piece clients = Logs.anyClient("", MEMBERS, new Demand(3, 0, 0));
    return Invariants.addTo(Check.named("replication.progress.vouched"))
        .of(replicas.and(clients).and(operator.start(OPERATOR.at(9))))
        .faults(Faults.lossy().crashing(crashes).onNodes(0, 1, 2))
        .search(Search.deep(Bounds.standard().crashes(3).damagedDisks(1).timers(20), 500, 400));
  }
}
