package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.Lists;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Crew;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.checker.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A violation that was run again from the beginning, shortened and written down. */
record Evidence(Violation violation, Path file) {
  /** However much time is left, the report waits no longer for a shorter trace. */
  private static final int MOST_SECONDS_WHEN_TIMED = 20;

  /** Throws {@link GaveUp} if the run does not repeat. */
  static Evidence of(Session session, Counterexample found) {
    Counterexample shown =
        found.violation.kind() == Violation.Kind.HANG ? found : shortenInTime(session, found);
    if (shown == null) {
      throw GaveUp.unrepeatable(
          "it ended in \""
              + found.violation.headline()
              + "\", but not when it was run again. Look for static state, in monitors and"
              + " predicates too");
    }
    // A predicate that the search skipped may hang sooner. Each such run is shorter than the last.
    while (true) {
      Counterexample run = shown;
      try (var crew = new Crew(session.options)) {
        return new Evidence(
            run.violation, crew.supervise(() -> write(session, run.violation, run.steps)));
      } catch (Counterexample hang) {
        shown = hang;
      }
    }
  }

  static Path undecided(Session session, GaveUp gaveUp) {
    var doubt =
        new Violation(
            gaveUp.equals(session.unexplained)
                ? Violation.Kind.REFINEMENT
                : Violation.Kind.PROGRESS,
            "undecided",
            session.wiring.subjectName(),
            gaveUp.getMessage());
    return write(session, doubt, gaveUp.steps);
  }

  /**
   * Against the clock, the best that there is when the time is up has to do. Null if the run does
   * not repeat.
   */
  private static Counterexample shortenInTime(Session session, Counterexample found) {
    Duration time = session.options.time();
    double endSeconds =
        time == null
            ? Double.MAX_VALUE
            : Math.min(
                time.toMillis() / 1e3,
                session.allowance.elapsedSeconds() + MOST_SECONDS_WHEN_TIMED);
    var best = new AtomicReference<>(found);
    try (var crew = new Crew(session.options)) {
      return crew.supervise(
          () -> shorten(session, found, best::set),
          () -> {},
          () -> session.allowance.elapsedSeconds() > endSeconds);
    } catch (Counterexample hang) {
      return hang;
    } catch (GaveUp _) {
      if (fillsTheHeap(found)) {
        throw new OutOfMemoryError();
      }
      return best.get();
    }
  }

  private static Counterexample shorten(
      Session session, Counterexample found, Consumer<Counterexample> onConfirmed) {
    // The audit comes first, since a handler that is not deterministic explains any other symptom.
    Counterexample confirmed = confirm(session, found);
    if (fillsTheHeap(found)) {
      // Whichever handler runs when a search has filled the heap throws too, but not again.
      if (confirmed == null) {
        throw new OutOfMemoryError();
      }
      return confirmed;
    } else if (confirmed == null) {
      return null;
    }
    onConfirmed.accept(confirmed);
    return Objects.requireNonNullElse(
        confirm(session, new Shrinker(session, confirmed).shrink()), confirmed);
  }

  private static boolean fillsTheHeap(Counterexample found) {
    return found.violation.promise().endsWith(" throws " + OutOfMemoryError.class.getSimpleName());
  }

  /** Runs the steps under audit, and returns what goes wrong or null. */
  private static Counterexample confirm(Session session, Counterexample found) {
    try {
      World world = session.newWorld(true);
      Shrinker.follow(world, found.steps, false);
      judgeEnd(session, world, found.violation.headline());
      return null;
    } catch (Counterexample confirmed) {
      return confirmed;
    } catch (GaveUp _) {
      return null;
    }
  }

  /** Looks for the violations that belong to a run's last state rather than to its last step. */
  static void judgeEnd(Session session, World world, String headline) {
    Check check = world.wiring().check;
    try {
      namedBetweenSteps(check, headline).forEach(condition -> condition.holds(world));
    } catch (Found thrown) {
      throw new Counterexample(thrown.violation, world.history().steps());
    }
    for (Condition done : check.finishes()) {
      if (asksFor(headline, done)) {
        Progress.judge(session, world.history().steps(), done);
      }
    }
  }

  static boolean asksFor(String headline, Condition done) {
    return headline.equals("progress: " + done.name()) || headline.equals("progress: undecided");
  }

  /** The predicates in a headline that no step tests, as it does the invariants. */
  private static Stream<Condition> namedBetweenSteps(Check check, String headline) {
    return Stream.of(
            check.goals(),
            check.constraints(),
            check.damageGuards(),
            check.readiness(),
            check.finishes(),
            goalsOfStages(check.search()))
        .flatMap(List::stream)
        .filter(condition -> isNamedIn(headline, condition));
  }

  private static boolean isNamedIn(String headline, Condition condition) {
    return headline.contains("the predicate \"" + condition.name() + "\"");
  }

  private static List<Condition> goalsOfStages(Search search) {
    return search instanceof Search.Staged staged
        ? Lists.plus(goalsOfStages(staged.finder()), staged.goal())
        : List.of();
  }

  static Path write(Session session, Violation violation, List<Step> steps) {
    var entries = new ArrayList<Trace.Entry>();
    boolean lastHangs =
        violation.kind() == Violation.Kind.HANG
            && (namedBetweenSteps(session.check, violation.headline()).findAny().isEmpty()
                || session.check.invariants().stream()
                    .anyMatch(each -> isNamedIn(violation.headline(), each)));
    int safe = lastHangs ? Math.max(0, steps.size() - 1) : steps.size();
    World world = null;
    String name = null;
    try {
      // With no step to take, it may be the first state that hangs.
      world = safe == 0 ? null : session.newWorld(true);
      for (Step step : steps.subList(0, safe)) {
        List<Input> possible = world.possible();
        if (!possible.contains(step.input())) {
          break;
        }
        name = Trace.Entry.nameOf(step.input(), possible);
        world.take(step);
        entries.add(Trace.Entry.of(world.history().last(), world.lastReaction()).named(name));
      }
    } catch (Counterexample | GaveUp _) {
      if (world != null) {
        entries.add(Trace.Entry.of(world.history().last(), world.lastReaction()).named(name));
      }
    }
    steps
        .subList(entries.size(), steps.size())
        .forEach(step -> entries.add(Trace.Entry.of(step, null)));
    Class<?> suite = session.options.suite();
    var trace =
        new Trace(
            session.check.name(),
            suite == null ? "" : suite.getName(),
            violation.headline(),
            entries);
    return TraceFile.write(trace, violation, session.options.traces());
  }
}
