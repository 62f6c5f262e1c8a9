package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.lease.IdentityStatus.State;
import dev.piecewise.store.identity.lease.NodeIdentity;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Procedure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Every sequence of a {@link Scenario}'s happenings to a {@link OneNodeCluster}. It begins when the
 * first process has served for a few seconds. At any time, faults may end for good.
 */
final class AnyDeployment implements Machine<Object>, Spontaneous {
  private static final int LONG_WAIT_SECONDS = 13;

  private final Scenario scenario;
  private OneNodeCluster cluster = new OneNodeCluster();
  private Map<Bytes, Object> snapshot;
  private int happeningsLeft;
  private int interruptionsLeft;

  AnyDeployment(Scenario scenario) {
    this.scenario = scenario;
    happeningsLeft = scenario.happenings();
    interruptionsLeft = scenario.interruptions();
  }

  @Override
  public void start(Context context) {
    cluster.found(scenario.witnesses(), process(0), context);
    snapshot = process(0).durable;
    cluster.waitUpTo(LONG_WAIT_SECONDS, context);
    cluster.settle(context);
  }

  @Override
  public void receive(Object message, Context context) {}

  private Host process(int number) {
    return cluster.deployment.host("process " + number);
  }

  @Override
  public void offer(Actions actions) {
    if (cluster == null) {
      return;
    }
    Deployment deployment = cluster.deployment;
    if (deployment.hasWork()) {
      offerWork(actions, deployment);
    } else {
      actions.may("faults end", this::end);
      may(actions, "a second passes", step -> cluster.waitUpTo(1, step));
      may(actions, "a lease's time passes", step -> cluster.waitUpTo(LONG_WAIT_SECONDS, step));
    }
    if (deployment.hasLateMessages()) {
      may(actions, "late messages arrive", _ -> deployment.releaseLateMessages());
    }
    List<Host> processes = deployment.running(NodeIdentity.class);
    processes.forEach(process -> offerFor(process, actions));
    if (processes.size() < scenario.processes()) {
      offerStarts("process " + processes.size(), processes.getFirst(), actions);
    }
    offerForWitnesses(processes, actions);
  }

  private void end(Context step) {
    cluster.mend(step);
    cluster = null;
    snapshot = null;
    happeningsLeft = 0;
    interruptionsLeft = 0;
  }

  private void offerWork(Actions actions, Deployment deployment) {
    actions.may("all work is done", cluster::settle);
    actions.may("one handler runs", step -> deployment.runNext(cluster, step));
    if (deployment.isNextRemote()) {
      actions.may(
          "the next message is held back",
          step -> {
            interruptionsLeft--;
            deployment.holdBackNext();
            settleUnlessInterruptible(step);
          });
    }
    for (Host operator : deployment.running(Procedure.class)) {
      if (!(operator.machine instanceof Establishment)) {
        may(actions, operator.name + " gives up", _ -> deployment.kill(operator));
      }
    }
  }

  private void offerFor(Host process, Actions actions) {
    String name = process.name;
    may(actions, Happening.KILL, name, step -> cluster.start(process, process.durable, step));
    may(actions, Happening.REBOOT, name, step -> cluster.reboot(process, step));
    may(actions, Happening.ROLLBACK, name, step -> cluster.start(process, snapshot, step));
    may(actions, Happening.SNAPSHOT, name, _ -> snapshot = process.durable);
    may(actions, Happening.PAUSE, name, _ -> process.isPaused = !process.isPaused);
    may(actions, Happening.HANG, name, _ -> process.isDiskHung = !process.isDiskHung);
    var stop = new IdentityControl.Stop();
    may(actions, Happening.STOP, name, _ -> cluster.deployment.tell(process, stop));
    IdentityStatus status = process.status();
    if (status.state() == State.SERVING) {
      may(actions, Happening.PUT, name, _ -> cluster.put(process));
      if (status.verdict() != DiskVerdict.CURRENT && !status.isClaimed()) {
        may(actions, Happening.CLAIM, name, _ -> cluster.claim(process));
      }
    }
    for (List<String> lost : outages()) {
      if (!process.cutFrom.equals(new TreeSet<>(lost))) {
        may(actions, Happening.CUT, name + " from " + lost, _ -> cut(process, lost));
      }
    }
  }

  /** None, each single witness, and all. */
  private List<List<String>> outages() {
    return Stream.concat(
            Stream.of(List.<String>of(), cluster.witnesses()),
            cluster.witnesses().stream().map(List::of))
        .distinct()
        .toList();
  }

  private static void cut(Host process, List<String> lost) {
    process.cutFrom.clear();
    process.cutFrom.addAll(lost);
  }

  private void offerStarts(String name, Host first, Actions actions) {
    for (List<String> lost : scenario.has(Happening.CUT) ? outages() : List.of(List.<String>of())) {
      if (lost.size() < cluster.witnesses().size()) {
        String where = lost.isEmpty() ? name : name + ", cut from " + lost + ",";
        mayStart(actions, Happening.CLONE, where + " on the snapshot", name, lost, snapshot);
        mayStart(actions, Happening.CLONE, where + " on a clone", name, lost, first.durable);
        mayStart(actions, Happening.EMPTY_DISK, where, name, lost, NodeDisks.EMPTY);
      }
    }
    if (cluster.canTellADrill()) {
      mayStart(actions, Happening.DRILL, name + " on a copy", name, List.of(), first.durable);
      mayStart(actions, Happening.DRILL, name + " on nothing", name, List.of(), NodeDisks.EMPTY);
    }
  }

  private void mayStart(
      Actions actions,
      Happening kind,
      String detail,
      String name,
      List<String> lost,
      Map<Bytes, Object> disk) {
    may(
        actions,
        kind,
        detail,
        step -> {
          Host process = cluster.deployment.host(name);
          cut(process, lost);
          if (kind == Happening.DRILL) {
            cluster.startDrill(process, disk, step);
          } else {
            cluster.start(process, disk, step);
          }
        });
  }

  private void offerForWitnesses(List<Host> processes, Actions actions) {
    List<Host> operators = cluster.deployment.running(Procedure.class);
    if (operators.stream().anyMatch(operator -> operator.machine instanceof Establishment)) {
      return;
    }
    for (String witness : cluster.witnesses()) {
      may(actions, Happening.WITNESS_CRASH, witness, step -> cluster.crashWitness(witness, step));
      may(actions, Happening.STRAY_PROMISE, witness, _ -> cluster.promiseToNobody(witness));
      if (cluster.hasIdleOperator()) {
        may(actions, Happening.REPLACE, witness, step -> cluster.replace(witness, step));
      }
    }
    var parties = new ArrayList<>(List.of(Optional.<Host>empty()));
    processes.forEach(process -> parties.add(Optional.of(process)));
    for (Optional<Host> party : parties) {
      String with = "with " + party.map(process -> process.name).orElse("no process");
      if (cluster.hasIdleOperator()) {
        may(actions, Happening.RECOVER, with, step -> cluster.recover(party, step));
      }
      if (party.filter(cluster::maySurvive).isPresent()) {
        may(
            actions,
            Happening.NEW_WITNESSES,
            with,
            step -> cluster.recoverWithNewWitnesses(party.orElseThrow(), step));
      }
      if (cluster.mayReset(party)) {
        Optional<String> first = Optional.of(cluster.witnesses().getFirst());
        may(actions, Happening.RESET, with, step -> cluster.reset(Optional.empty(), party, step));
        may(
            actions,
            Happening.RESET,
            with + " and a surviving witness",
            step -> cluster.reset(first, party, step));
      }
    }
  }

  private void may(Actions actions, Happening kind, String detail, Consumer<Context> effect) {
    if (scenario.has(kind)) {
      may(actions, kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": " + detail, effect);
    }
  }

  private void may(Actions actions, String name, Consumer<Context> effect) {
    if (happeningsLeft > 0) {
      actions.may(
          name,
          step -> {
            happeningsLeft--;
            if (cluster.deployment.hasWork()) {
              interruptionsLeft--;
            }
            effect.accept(step);
            settleUnlessInterruptible(step);
          });
    }
  }

  private void settleUnlessInterruptible(Context step) {
    if (interruptionsLeft == 0 || happeningsLeft == 0) {
      cluster.settle(step);
    }
    if (happeningsLeft == 0) {
      end(step);
    }
  }
}
