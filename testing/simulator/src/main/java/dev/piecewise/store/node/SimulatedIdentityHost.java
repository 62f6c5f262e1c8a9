package dev.piecewise.store.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.simulator.NodeClock;
import dev.piecewise.simulator.NodeProcess;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Does for one simulated process what {@link IdentityWiring} and {@link RestartProgress} do. */
final class SimulatedIdentityHost implements Machine<IdentityControl.Notice> {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private enum Reminder {
    LOOK
  }

  private final NodeProcess process;
  private final int node;
  private final Consumer<Epoch> runFile;
  private final Runnable restart;
  private IdentityStatus status = IdentityStatus.OPENING;
  private boolean hasClaimed;

  SimulatedIdentityHost(NodeProcess process, Consumer<Epoch> runFile, Runnable restart) {
    this.process = process;
    this.runFile = runFile;
    this.restart = restart;
    node = process.node.id;
    process.sendOnlyWhile(this::holdsLease);
    process.restrict(this::maySend);
  }

  private boolean holdsLease() {
    NodeClock clock = process.node.clock;
    return status.lease().isHeldAt(clock.elapsedMillis(), clock.wallMillis());
  }

  private boolean maySend(Object message) {
    if (status.isClaimed()
        || !(message instanceof Raft.FromLeader || message instanceof Raft.Reply)) {
      return true;
    } else if (holdsLease() && !hasClaimed) {
      hasClaimed = true;
      process.send(IdentityControl.HOST.at(node), Identity.NODE.at(node), new Identity.Claim());
    }
    return false;
  }

  @Override
  public void start(Context context) {
    context.setTimer(Reminder.LOOK, LOOK_EVERY);
  }

  @Override
  public void receive(IdentityControl.Notice notice, Context context) {
    if (!(notice instanceof IdentityStatus latest)) {
      throw new IllegalStateException("the simulation has only one generation");
    }
    if (!latest.epoch().equals(status.epoch())) {
      runFile.accept(latest.epoch());
    }
    status = latest;
    if (latest.state() == IdentityStatus.State.REPLACED) {
      restart.run();
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    start(context);
    process
        .inspect(DirectoryProtocol.HOST.at(node), NodeAgent.class)
        .filter(NodeAgent::lacksOnlyProofOfDisk)
        .map(NodeAgent::status)
        .filter(it -> it.groups().stream().allMatch(this::isTrusted))
        .map(it -> new DirectoryProtocol.Resume(it.start(), it.topology().epoch(), List.of()))
        .ifPresent(order -> context.send(DirectoryProtocol.HOST.at(node), order));
  }

  private boolean isTrusted(int group) {
    return process
        .inspect(Log.REPLICA.at(node, ReplicaGroup.nameOf(group)), Replica.class)
        .filter(it -> it.status().trusted())
        .isPresent();
  }
}
