package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.ObservedEvent;
import java.util.List;

/** The numbered list of what one step shows to monitors and to the refinement check. */
final class Observation {
  final int number;
  final List<ObservedEvent> sightings;

  /** This followed by each of the wiring's crashes, by index. */
  final Memo<Observation> thenCrash = new Memo<>();

  Observation(int number, List<ObservedEvent> sightings) {
    this.number = number;
    this.sightings = sightings;
  }
}
