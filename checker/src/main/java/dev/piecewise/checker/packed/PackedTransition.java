package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** How {@link Successors} got to the state that it is offering. Mutable, to be reused. */
public final class PackedTransition {
  /** Null for a crash between handlers. */
  StepInput stepInput;

  boolean duplicate;
  List<Integer> choices;
  int cut;
  StepInput.CrashNode crash;
  final List<LocalState.Remains> remains = new ArrayList<>();
  final List<InternedMessage> lost = new ArrayList<>();
  Observation observation;

  public StepInput input() {
    return stepInput;
  }

  public boolean hasCrash() {
    return crash != null;
  }

  public List<ObservedEvent> sightings() {
    return observation.sightings;
  }

  /** The steps that take a {@link World} the same way. */
  public List<Step> steps() {
    var steps = new ArrayList<Step>();
    if (stepInput != null) {
      steps.add(
          new Step(
              duplicate
                  ? new StepInput.Duplicate(((StepInput.Deliver) stepInput).envelope())
                  : stepInput,
              choices,
              cut));
    }
    if (crash != null) {
      List<Integer> kept =
          remains.stream()
              .sorted(Comparator.comparing(each -> each.state().home.address().toString()))
              .flatMap(each -> each.choices().stream())
              .toList();
      steps.add(new Step(crash, kept, Step.WHOLE));
    }
    lost.forEach(
        internedMessage -> steps.add(new Step(new StepInput.Lose(internedMessage.envelope()))));
    return steps;
  }

  /** The step of a running handler, or this move's steps if that is null. */
  public List<Step> stepsOr(Step running) {
    return running == null ? steps() : List.of(running);
  }

  void begin(StepInput first, boolean copy, List<Integer> chosen) {
    stepInput = first;
    duplicate = copy;
    choices = chosen;
    cut = Step.WHOLE;
    crash = null;
  }
}
