package dev.piecewise.checker.step;

import dev.piecewise.checker.Composition;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.GroupedMonitor;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectDump;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The monitors of one run. */
public final class Monitors {
  private static final int ROWS_SHOWN = 5;

  /** A field with its value, or a quoted text. */
  private static final Pattern WORD = Pattern.compile("\\w+=[\\w.@/-]+|'[^']*'|\"[^\"]*\"");

  private final List<Monitor> all = new ArrayList<>();

  public Monitors(ClosedSystem closedSystem) {
    for (Composition.Watch watch : closedSystem.watches) {
      var userCallback =
          new UserCallback(
              () -> "the factory of the monitor \"" + watch.name() + "\"",
              () -> closedSystem.composition.name(watch.scope()));
      all.add(userCallback.call(watch.factory()));
      if (!closedSystem.monitorsVetted) {
        requireUnshared(all.getLast(), userCallback.call(watch.factory()), watch, closedSystem);
      }
    }
    closedSystem.monitorsVetted = true;
  }

  /** Searches work on copies, so whoever else holds a part would never see it change. */
  private static void requireUnshared(
      Monitor one, Monitor another, Composition.Watch watch, ClosedSystem closedSystem) {
    Class<?> shared =
        new UserCallback(() -> "a monitor", closedSystem::subjectName)
            .unwatched(() -> ObjectSnapshot.noteSharedParts(one, another));
    if (shared != null) {
      throw new ViolationFound(
          Violation.Kind.NONDETERMINISM,
          "the monitor \"%s\" shares a mutable %s with other runs"
              .formatted(watch.name(), shared.getSimpleName()),
          closedSystem.composition.name(watch.scope()),
          "Let its factory make all of its state anew. A predicate gets it from the view.");
    }
  }

  public List<Monitor> all() {
    return all;
  }

  public void observe(ClosedSystem closedSystem, List<ObservedEvent> sightings) {
    observe(closedSystem, sightings, null);
  }

  /** The same, given the machine whose step it is. That is null if it is not known. */
  public void observe(ClosedSystem closedSystem, List<ObservedEvent> sightings, Ref<?> actor) {
    for (ObservedEvent observedEvent : sightings) {
      for (int index = 0; index < all.size(); index++) {
        if (observedEvent.isSeenBy(1 << index)) {
          observe(closedSystem, index, observedEvent.event(), actor);
        }
      }
    }
  }

  /**
   * Shows the events that these have just seen to copies whose hash sets and maps iterate
   * backwards, which must do the same.
   *
   * @return these, frozen
   */
  public ObjectSnapshot audit(
      ClosedSystem closedSystem,
      ObjectSnapshot before,
      List<ObservedEvent> sightings,
      Ref<?> actor) {
    ObjectSnapshot after = freeze(closedSystem);
    if (before.hasHashOrder() || after.hasHashOrder()) {
      var reversed = (Monitors) before.thawBackwards();
      if (!reversed.accept(closedSystem, sightings, actor)
          || !reversed.freeze(closedSystem).equals(after)) {
        throw ViolationFound.seesHashOrder("a monitor", closedSystem.subjectName());
      }
    }
    return after;
  }

  private boolean accept(ClosedSystem closedSystem, List<ObservedEvent> sightings, Ref<?> actor) {
    try {
      observe(closedSystem, sightings, actor);
      return true;
    } catch (ViolationFound _) {
      return false;
    }
  }

  private void observe(ClosedSystem closedSystem, int index, Event event, Ref<?> actor) {
    Monitor monitor = instanceFor(all.get(index), event, actor);
    Composition.Watch watch = closedSystem.watches.get(index);
    try {
      new UserCallback(
              () -> "the monitor \"" + watch.name() + "\"",
              () -> closedSystem.composition.name(watch.scope()))
          .run(() -> monitor.observe(event));
    } catch (ViolationFound violationFound) {
      Violation broken = violationFound.violation;
      if (broken.kind() != Violation.Kind.ASSERTION) {
        throw violationFound;
      }
      String detail = broken.detail() + evidence(monitor, event);
      // A monitor of models and drivers judges their neighbours by what those send them.
      throw new ViolationFound(
          new Violation(Violation.Kind.MONITOR, broken.promise(), broken.blames(), detail),
          event instanceof Event.Delivered
              && closedSystem.composition.hasOnlyModels(watch.scope()));
    }
  }

  private static Monitor instanceFor(Monitor monitor, Event event, Ref<?> actor) {
    if (!(monitor instanceof GroupedMonitor grouped) || event instanceof Event.Crashed) {
      return monitor;
    } else if (actor == null) {
      throw new CompositionError(
          "A piece that is monitored in groups needs a deep search, and for progress a patience.");
    }
    return grouped.of(actor);
  }

  /** The event, and those rows of the monitor's state that have most in common with it. */
  private static String evidence(Monitor monitor, Event event) {
    String seen = ObservedEvent.describe(List.of(new ObservedEvent(event, 0, false)));
    List<String> words = WORD.matcher(seen).results().map(MatchResult::group).distinct().toList();
    String rows =
        ObjectDump.of("", monitor).entrySet().stream()
            .map(row -> "\n  " + row.getKey() + " = " + row.getValue())
            .sorted(Comparator.comparingLong(row -> -words.stream().filter(row::contains).count()))
            .limit(ROWS_SHOWN)
            .collect(Collectors.joining());
    return "\nIt objects to: " + seen + (rows.isEmpty() ? "" : "\nIt knows:" + rows);
  }

  public ObjectSnapshot freeze(ClosedSystem closedSystem) {
    try {
      return ObjectSnapshot.of(this);
    } catch (CannotCopy e) {
      throw ViolationFound.thrown(e, "a monitor", closedSystem.subjectName());
    }
  }
}
