package dev.piecewise.checker.step;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Collects the steps that a spontaneous machine offers. */
final class ActionCollector implements Actions {
  private final Ref<?> address;
  private final UserCallback userCallback;
  private final Map<StepInput.Act, Consumer<ModelContext>> steps = new LinkedHashMap<>();

  private ActionCollector(Ref<?> address, UserCallback userCallback) {
    this.address = address;
    this.userCallback = userCallback;
  }

  static Map<StepInput.Act, Consumer<ModelContext>> of(
      Spontaneous model, Ref<?> address, String piece) {
    var userCallback =
        new UserCallback(() -> model.getClass().getSimpleName() + ".offer", () -> piece);
    var actionCollector = new ActionCollector(address, userCallback);
    userCallback.run(() -> model.offer(actionCollector));
    return actionCollector.steps;
  }

  @Override
  public void will(String name, Consumer<ModelContext> step) {
    add(name, StepInput.Urgency.WILL, step);
  }

  @Override
  public void may(String name, Consumer<ModelContext> step) {
    add(name, StepInput.Urgency.MAY, step);
  }

  @Override
  public void mishap(String name, Consumer<ModelContext> step) {
    add(name, StepInput.Urgency.MISHAP, step);
  }

  private void add(String name, StepInput.Urgency urgency, Consumer<ModelContext> step) {
    if (steps.put(new StepInput.Act(address, name, urgency), step) != null) {
      throw userCallback.objecting(
          new IllegalStateException(
              "two steps are called \"" + name + "\", so a trace could not tell them apart"));
    }
  }
}
