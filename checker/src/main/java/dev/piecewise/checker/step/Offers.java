package dev.piecewise.checker.step;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Collects the steps that a spontaneous machine offers. */
final class Offers implements Actions {
  private final Ref<?> address;
  private final Map<Input.Act, Consumer<ModelContext>> steps = new LinkedHashMap<>();

  private Offers(Ref<?> address) {
    this.address = address;
  }

  static Map<Input.Act, Consumer<ModelContext>> of(
      Spontaneous model, Ref<?> address, String piece) {
    var offers = new Offers(address);
    new Callback(() -> model.getClass().getSimpleName() + ".offer", () -> piece)
        .run(() -> model.offer(offers));
    return offers.steps;
  }

  @Override
  public void will(String name, Consumer<ModelContext> step) {
    add(name, Input.Urgency.WILL, step);
  }

  @Override
  public void may(String name, Consumer<ModelContext> step) {
    add(name, Input.Urgency.MAY, step);
  }

  @Override
  public void mishap(String name, Consumer<ModelContext> step) {
    add(name, Input.Urgency.MISHAP, step);
  }

  private void add(String name, Input.Urgency urgency, Consumer<ModelContext> step) {
    if (steps.put(new Input.Act(address, name, urgency), step) != null) {
      throw new IllegalStateException(
          "two steps are called \"" + name + "\", so a trace could not tell them apart");
    }
  }
}
