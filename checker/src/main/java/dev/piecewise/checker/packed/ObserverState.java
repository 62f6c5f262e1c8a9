package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.step.RefinementState;
import dev.piecewise.checker.value.ObjectSnapshot;

/** A numbered state of the monitors and the refinement check together. */
final class ObserverState {
  final int number;
  private final InternTables internTables;
  private final ObjectSnapshot objectSnapshot;
  private final RefinementState refinementState;
  private final Memo<ObserverState> next = new Memo<>();
  private volatile Monitors specimen;
  private volatile Monitors reversed;

  ObserverState(
      InternTables internTables,
      int number,
      ObjectSnapshot objectSnapshot,
      RefinementState refinementState) {
    this.internTables = internTables;
    this.number = number;
    this.objectSnapshot = objectSnapshot;
    this.refinementState = refinementState;
  }

  /** A copy that predicates may read. */
  Monitors specimen() {
    if (specimen == null) {
      specimen = (Monitors) objectSnapshot.thaw();
    }
    return specimen;
  }

  /** The same with its hash sets and maps backwards, or null if it has none. */
  Monitors reversedSpecimen() {
    if (reversed == null && objectSnapshot.hasHashOrder()) {
      reversed = (Monitors) objectSnapshot.thawBackwards();
    }
    return reversed;
  }

  ObserverState withoutRefinement() {
    return refinementState == null ? this : internTables.observers(objectSnapshot, null);
  }

  ObserverState after(Observation observation) {
    ObserverState known = next.get(observation.number);
    if (known != null) {
      return known;
    }
    var monitors = (Monitors) objectSnapshot.thaw();
    monitors.observe(internTables.closedSystem, observation.sightings);
    ObjectSnapshot frozen =
        monitors.audit(internTables.closedSystem, objectSnapshot, observation.sightings, null);
    RefinementState explained =
        refinementState == null ? null : refinementState.after(observation.sightings);
    return next.put(observation.number, internTables.observers(frozen, explained));
  }
}
