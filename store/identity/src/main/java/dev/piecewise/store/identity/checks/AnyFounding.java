package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Founding;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.identity.quorum.Witness;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Two founders offer different foundings to three empty witnesses. Between any two handlers the
 * second may begin, a founder may die, a witness may crash, or a message may be held back.
 */
final class AnyFounding implements Machine<Object>, Spontaneous, Deployment.Observer {
  private static final List<String> WITNESSES = List.of("witness 1", "witness 2", "witness 3");

  /** Longer than a procedure's three steps can take. */
  private static final int SECONDS_TO_FINISH = 20;

  private Deployment deployment = new Deployment();
  private int faultsLeft;
  private boolean hasSecondBegun;

  /** Null until a founder is done. */
  private Table decided;

  AnyFounding(int faults) {
    faultsLeft = faults;
  }

  @Override
  public void start(Context context) {
    WITNESSES.forEach(address -> startWitness(address, context));
    deployment.settle(this, context);
    found("first", WITNESSES, context);
  }

  private void startWitness(String address, Context step) {
    Host host = deployment.host(address);
    deployment.start(host, new Witness(), host.durable, this, step);
  }

  private void found(String id, List<String> addresses, Context step) {
    var founder = Establishment.found(addresses, new Founding(id, ""));
    deployment.start(deployment.host(id), founder, Map.of(), this, step);
  }

  @Override
  public void receive(Object message, Context context) {}

  @Override
  public void offer(Actions actions) {
    if (deployment == null) {
      return;
    }
    if (!hasSecondBegun) {
      actions.may(
          "the second founder begins",
          step -> {
            hasSecondBegun = true;
            found("second", WITNESSES.reversed(), step);
          });
    }
    if (!deployment.hasWork()) {
      actions.may("faults end", this::end);
      return;
    }
    actions.may("one handler runs", step -> deployment.runNext(this, step));
    if (deployment.isNextRemote()) {
      fault(actions, "the next message is held back", _ -> deployment.holdBackNext());
    }
    for (String address : WITNESSES) {
      fault(actions, address + " crashes", step -> startWitness(address, step));
    }
    for (Host founder : deployment.running(Procedure.class)) {
      fault(actions, "the " + founder.name + " founder dies", _ -> deployment.kill(founder));
    }
  }

  private void fault(Actions actions, String name, Consumer<Context> effect) {
    if (faultsLeft > 0) {
      actions.may(
          name,
          step -> {
            faultsLeft--;
            effect.accept(step);
          });
    }
  }

  private void end(Context step) {
    deployment.releaseLateMessages();
    finishAll(step);
    found("last", WITNESSES, step);
    finishAll(step);
    for (Host host : deployment.running(Witness.class)) {
      Require.that(
          decided != null && ((Witness) host.machine).table().equals(Optional.of(decided)),
          "once faults end, a founder leaves every witness with the one founding");
    }
    deployment = null;
    decided = null;
  }

  private void finishAll(Context step) {
    deployment.settle(this, step);
    for (int second = 0;
        second < SECONDS_TO_FINISH && !deployment.running(Procedure.class).isEmpty();
        second++) {
      deployment.passSecond(this, step);
      deployment.settle(this, step);
    }
  }

  @Override
  public void onSent(Host sender, Object message, Context step) {
    if (message instanceof Procedure.Done(Table table)) {
      Require.that(
          decided == null || decided.equals(table), "all founders go on with one founding");
      decided = table;
      if (sender.name.equals("first") && table.founding().id().equals("second")) {
        step.mark("the second founder wins");
      }
    }
  }

  @Override
  public void afterHandler(Host host, Context step) {}

  @Override
  public void afterSecond(Context step) {}
}
