package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** How {@link Successors} got to the state that it is offering. Mutable, to be reused. */
public final class Move {
  /** Null for a crash between handlers. */
  Input input;

  boolean duplicate;
  List<Integer> choices;
  int cut;
  Input.CrashNode crash;
  final List<LocalState.Remains> remains = new ArrayList<>();
  final List<Letter> lost = new ArrayList<>();
  Observation observation;

  public Input input() {
    return input;
  }

  public boolean hasCrash() {
    return crash != null;
  }

  public List<Sighting> sightings() {
    return observation.sightings;
  }

  /** The steps that take a {@link World} the same way. */
  public List<Step> steps() {
    var steps = new ArrayList<Step>();
    if (input != null) {
      steps.add(
          new Step(
              duplicate ? new Input.Duplicate(((Input.Deliver) input).envelope()) : input,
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
    lost.forEach(letter -> steps.add(new Step(new Input.Lose(letter.envelope()))));
    return steps;
  }

  /** The step of a running handler, or this move's steps if that is null. */
  public List<Step> stepsOr(Step running) {
    return running == null ? steps() : List.of(running);
  }

  void begin(Input first, boolean copy, List<Integer> chosen) {
    input = first;
    duplicate = copy;
    choices = chosen;
    cut = Step.WHOLE;
    crash = null;
  }
}
