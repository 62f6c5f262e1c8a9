package dev.piecewise.checker.step;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Shows a handler's run to its machine's {@link StepRules}. */
public record RuledStep(
    ClosedSystem system,
    AddressOwner home,
    MachineState after,
    StepInput input,
    HandlerEffects effects)
    implements Transition {

  /**
   * Throws {@link ViolationFound} if it breaks one.
   *
   * @param rules null at the machine's first step
   * @return those for its next step
   */
  public List<StepRules> holdTo(List<StepRules> rules) {
    return new UserCallback(() -> "a step rule of " + self().face(), this::piece)
        .call(() -> apply(rules));
  }

  private List<StepRules> apply(List<StepRules> earlier) {
    List<StepRules> rules = earlier == null ? new ArrayList<>() : earlier;
    if (earlier == null) {
      home.binding().rules().forEach(factory -> rules.add(factory.get()));
    }
    for (StepRules each : rules) {
      each.check(this);
    }
    return after.machine == null ? null : rules;
  }

  private String piece() {
    return system.nameOf(home.part());
  }

  @Override
  public Ref<?> self() {
    return home.address();
  }

  @Override
  public Object received() {
    return effects.received;
  }

  @Override
  public void forEachSent(BiConsumer<Ref<?>, Object> visitor) {
    for (Emission emission : effects.emissions) {
      if (emission.envelope() != null) {
        visitor.accept(emission.envelope().to(), emission.envelope().message());
      }
    }
  }

  @Override
  public <T> List<T> sent(Class<T> type) {
    var sent = new ArrayList<T>(0);
    for (Emission emission : effects.emissions) {
      if (emission.envelope() != null && type.isInstance(emission.envelope().message())) {
        sent.add(type.cast(emission.envelope().message()));
      }
    }
    return sent;
  }

  @Override
  public List<List<Disk.Change>> writes() {
    return effects.writes;
  }

  @Override
  public Map<Bytes, Object> disk() {
    return after.rows(false);
  }

  @Override
  public Map<Bytes, Object> durableDisk() {
    return after.rows(true);
  }

  @Override
  public boolean willBeReminded() {
    return after.willBeReminded();
  }

  @Override
  public <T> T machine(Class<T> type) {
    return type.cast(after.machine);
  }

  @Override
  public void require(boolean holds, String rule, Object... evidence) {
    if (holds) {
      return;
    }
    var detail = new StringBuilder(self() + " broke it as it took " + input.kind());
    for (Object each : evidence) {
      detail.append("\n  ").append(Values.render(each));
    }
    throw new ViolationFound(Violation.Kind.RULE, rule, piece(), detail.toString());
  }
}
