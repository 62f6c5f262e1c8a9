package dev.piecewise.store.placement.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.placement.DirectoryProtocol;

/**
 * Stands for a replica's machines, which take their time to leave, and for whoever reads
 * topologies.
 */
final class AnyReplicaSupervisor implements Machine<Object>, Spontaneous {
  private boolean leaving;
  private boolean storingRollback;
  private ReplicaLifecycle.CatchUp copy;

  @Override
  public void receive(Object message, Context context) {
    Require.ofSender(!leaving, "a tenant that is leaving is sent nothing more");
    leaving = message instanceof ReplicaLifecycle.Leave;
    storingRollback |= message instanceof ReplicaLifecycle.DiskRolledBack;
    copy = message instanceof ReplicaLifecycle.CatchUp latest ? latest : copy;
  }

  @Override
  public void offer(Actions actions) {
    if (storingRollback) {
      actions.will(
          "store the rollback",
          step -> {
            storingRollback = false;
            step.send(
                ReplicaLifecycle.LANDLORD.at(step.self().node()),
                new ReplicaLifecycle.RollbackStored(ReplicaGroup.idOf(step.self().name())));
          });
    }
    if (copy != null) {
      actions.will(
          "catch up",
          step -> {
            step.send(
                DirectoryProtocol.HOST.at(step.self().node()),
                new DirectoryProtocol.CaughtUp(copy.epoch()));
            copy = null;
          });
    }
    if (leaving) {
      actions.will(
          "leave",
          step -> {
            Ref<?> self = step.self();
            step.send(
                ReplicaLifecycle.LANDLORD.at(self.node()),
                new ReplicaLifecycle.Left(ReplicaGroup.idOf(self.name())));
            step.stop();
          });
    }
  }
}
