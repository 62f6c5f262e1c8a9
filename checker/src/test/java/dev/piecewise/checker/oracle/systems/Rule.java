package dev.piecewise.checker.oracle.systems;

import java.util.List;

/** A row of a machine's table. Where several rows match, the machine chooses among them. */
public record Rule(int phase, Trigger trigger, List<Effect> effects) {
  public Rule {
    effects = List.copyOf(effects);
  }

  Rule doing(List<Effect> others) {
    return new Rule(phase, trigger, others);
  }

  @Override
  public String toString() {
    return "%n      in %d on %s: %s".formatted(phase, trigger, effects);
  }
}
