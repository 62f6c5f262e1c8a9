package dev.piecewise.checker.step;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.Composition;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.Frozen;
import java.util.ArrayList;
import java.util.List;

/** The monitors of one run. */
public final class Monitors {
  private final List<Monitor> all = new ArrayList<>();

  public Monitors(Wiring wiring) {
    for (Composition.Watch watch : wiring.watches) {
      var callback =
          new Callback(
              () -> "the factory of the monitor \"" + watch.name() + "\"",
              () -> wiring.composition.name(watch.scope()));
      all.add(callback.call(watch.factory()));
      wiring.vet(all.getLast().getClass(), wiring.composition.name(watch.scope()));
    }
  }

  public List<Monitor> all() {
    return all;
  }

  public void observe(Wiring wiring, List<Sighting> sightings) {
    for (Sighting sighting : sightings) {
      for (int index = 0; index < all.size(); index++) {
        if (sighting.isSeenBy(1 << index)) {
          observe(wiring, index, sighting.event());
        }
      }
    }
  }

  private void observe(Wiring wiring, int index, Event event) {
    Composition.Watch watch = wiring.watches.get(index);
    try {
      new Callback(
              () -> "the monitor \"" + watch.name() + "\"",
              () -> wiring.composition.name(watch.scope()))
          .run(() -> all.get(index).observe(event));
    } catch (Found found) {
      Violation broken = found.violation;
      throw broken.kind() == Violation.Kind.ASSERTION
          ? new Found(Violation.Kind.MONITOR, broken.promise(), broken.blames(), broken.detail())
          : found;
    }
  }

  public Frozen freeze(Wiring wiring) {
    try {
      return Frozen.of(this);
    } catch (CannotCopy e) {
      throw Found.thrown(e, "a monitor", wiring.subjectName());
    }
  }
}
