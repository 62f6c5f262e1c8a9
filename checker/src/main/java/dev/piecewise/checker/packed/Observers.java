package dev.piecewise.checker.packed;

import dev.piecewise.checker.step.Explanation;
import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.value.Frozen;

/** A numbered state of the monitors and the refinement check together. */
final class Observers {
  final int number;
  private final Catalog catalog;
  private final Frozen frozen;
  private final Explanation explanation;
  private final Memo<Observers> next = new Memo<>();
  private volatile Monitors specimen;

  Observers(Catalog catalog, int number, Frozen frozen, Explanation explanation) {
    this.catalog = catalog;
    this.number = number;
    this.frozen = frozen;
    this.explanation = explanation;
  }

  /** A copy that predicates may read. */
  Monitors specimen() {
    if (specimen == null) {
      specimen = (Monitors) frozen.thaw();
    }
    return specimen;
  }

  Observers withoutRefinement() {
    return explanation == null ? this : catalog.observers(frozen, null);
  }

  Observers after(Observation observation) {
    Observers known = next.get(observation.number);
    if (known != null) {
      return known;
    }
    var monitors = (Monitors) frozen.thaw();
    monitors.observe(catalog.wiring, observation.sightings);
    Explanation explained = explanation == null ? null : explanation.after(observation.sightings);
    return next.put(
        observation.number, catalog.observers(monitors.freeze(catalog.wiring), explained));
  }
}
