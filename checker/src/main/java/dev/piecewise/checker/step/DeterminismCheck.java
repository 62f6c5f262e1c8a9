package dev.piecewise.checker.step;

import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Machine;
import java.util.function.Function;

/**
 * A handler that was run twice on copies of one state, with unordered collections iterating both
 * ways, and did the same both times.
 */
public record DeterminismCheck(MachineState after, ObjectSnapshot frozen, HandlerEffects reaction) {
  public static DeterminismCheck run(
      ClosedSystem closedSystem,
      AddressOwner home,
      ObjectSnapshot before,
      StepInput stepInput,
      Choices choices) {
    var machineState = (MachineState) before.thaw();
    Object machine = machineState.machine;
    StepInput copy;
    try {
      copy = withCopy(stepInput, ObjectSnapshot::thaw);
    } catch (CannotCopy e) {
      throw ViolationFound.thrown(
          e,
          HandlerRun.handler(machine == null ? Machine.class : machine.getClass(), stepInput),
          closedSystem.nameOf(home.part()));
    }
    HandlerEffects handlerEffects =
        HandlerRun.run(closedSystem, home, machineState, copy, choices, true);
    var determinismCheck =
        new DeterminismCheck(machineState, machineState.freeze(closedSystem, home), handlerEffects);
    closedSystem.countAudit();
    if (!determinismCheck.repeats(
        closedSystem, home, before, stepInput, choices, ObjectSnapshot::thawBackwards)) {
      boolean order =
          determinismCheck.repeats(
              closedSystem, home, before, stepInput, choices, ObjectSnapshot::thaw);
      String handler = HandlerRun.handler(machine.getClass(), stepInput);
      String piece = closedSystem.nameOf(home.part());
      throw order
          ? ViolationFound.seesHashOrder(handler, piece)
          : new ViolationFound(
              Kind.NONDETERMINISM,
              handler + " is not deterministic",
              piece,
              "It did two different things from one state. Look for static state, clocks and"
                  + " identity hashes.");
    }
    return determinismCheck;
  }

  private boolean repeats(
      ClosedSystem closedSystem,
      AddressOwner home,
      ObjectSnapshot before,
      StepInput stepInput,
      Choices choices,
      Function<ObjectSnapshot, Object> thaw) {
    var machineState = (MachineState) thaw.apply(before);
    Choices again = Choices.following(choices.made());
    try {
      HandlerEffects other =
          HandlerRun.run(closedSystem, home, machineState, withCopy(stepInput, thaw), again, false);
      return again.sameAs(choices)
          && other.emissions.equals(reaction.emissions)
          && machineState.freeze(closedSystem, home).equals(frozen);
    } catch (ViolationFound violationFound) {
      if (violationFound.isFinding()) {
        throw violationFound;
      }
      return false;
    }
  }

  private static StepInput withCopy(StepInput stepInput, Function<ObjectSnapshot, Object> thaw) {
    return stepInput.machine() != null
        ? stepInput
        : (StepInput) thaw.apply(ObjectSnapshot.of(stepInput));
  }
}
