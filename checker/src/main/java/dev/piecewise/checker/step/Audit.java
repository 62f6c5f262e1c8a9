package dev.piecewise.checker.step;

import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.Frozen;
import dev.piecewise.machine.Machine;
import java.util.function.Function;

/**
 * A handler that was run twice on copies of one state, with unordered collections iterating both
 * ways, and did the same both times.
 */
public record Audit(Local after, Frozen frozen, Reaction reaction) {
  public static Audit run(Wiring wiring, Route home, Frozen before, Input input, Choices choices) {
    var local = (Local) before.thaw();
    Object machine = local.machine;
    Input copy;
    try {
      copy = withCopy(input, Frozen::thaw);
    } catch (CannotCopy e) {
      throw Found.thrown(
          e,
          Activation.handler(machine == null ? Machine.class : machine.getClass(), input),
          wiring.nameOf(home.part()));
    }
    Reaction reaction = Activation.run(wiring, home, local, copy, choices, true);
    var audit = new Audit(local, local.freeze(wiring, home), reaction);
    if (wiring.wantsSecondRun()
        && !audit.repeats(wiring, home, before, input, choices, Frozen::thawBackwards)) {
      boolean order = audit.repeats(wiring, home, before, input, choices, Frozen::thaw);
      throw new Found(
          Kind.NONDETERMINISM,
          Activation.handler(machine.getClass(), input) + " is not deterministic",
          wiring.nameOf(home.part()),
          order
              ? "What it does depends on the order of a hash set or map. Use a TreeMap, a TreeSet"
                  + " or a list."
              : "It did two different things from one state. Look for static state, clocks and"
                  + " identity hashes.");
    }
    return audit;
  }

  private boolean repeats(
      Wiring wiring,
      Route home,
      Frozen before,
      Input input,
      Choices choices,
      Function<Frozen, Object> thaw) {
    var local = (Local) thaw.apply(before);
    Choices again = Choices.following(choices.made());
    try {
      Reaction other = Activation.run(wiring, home, local, withCopy(input, thaw), again, false);
      return again.sameAs(choices)
          && other.emissions.equals(reaction.emissions)
          && local.freeze(wiring, home).equals(frozen);
    } catch (Found _) {
      return false;
    }
  }

  private static Input withCopy(Input input, Function<Frozen, Object> thaw) {
    return input.machine() != null ? input : (Input) thaw.apply(Frozen.of(input));
  }
}
