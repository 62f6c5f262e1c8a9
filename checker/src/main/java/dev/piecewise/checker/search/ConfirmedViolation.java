package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.step.WorkerPool;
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
record ConfirmedViolation(Violation violation, Path file) {
  /** However much time is left, the report waits no longer for a shorter trace. */
  private static final int MOST_SECONDS_WHEN_TIMED = 20;

  /** Shortening may overrun by a handler's patience, and the second JVM comes after it. */
  private static final int SECONDS_FOR_THE_REPLAY = 4;

  /** Throws {@link SearchInconclusive} if the run does not repeat. */
  static ConfirmedViolation of(CheckSession checkSession, Counterexample found) {
    Counterexample shown =
        found.violation.kind() == Violation.Kind.HANG ? found : shortenInTime(checkSession, found);
    if (shown == null) {
      throw SearchInconclusive.unrepeatable(
          "it ended in \""
              + found.violation.headline()
              + "\", but not when it was run again. Look for static state, in monitors and"
              + " predicates too");
    }
    // A predicate that the search skipped may hang sooner. Each such run is shorter than the last.
    while (true) {
      Counterexample run = shown;
      try (var workerPool = new WorkerPool(checkSession.options)) {
        return workerPool.supervise(
            () -> {
              Violation told = Circumstances.of(checkSession, run);
              return new ConfirmedViolation(told, write(checkSession, told, run.steps));
            });
      } catch (Counterexample hang) {
        shown = hang;
      }
    }
  }

  static Path undecided(CheckSession checkSession, SearchInconclusive searchInconclusive) {
    var doubt =
        new Violation(
            searchInconclusive.equals(checkSession.unexplained)
                ? Violation.Kind.REFINEMENT
                : Violation.Kind.PROGRESS,
            "undecided",
            checkSession.closedSystem.subjectName(),
            searchInconclusive.getMessage());
    return write(checkSession, doubt, searchInconclusive.steps);
  }

  /**
   * Against the clock, the best that there is when the time is up has to do. Null if the run does
   * not repeat.
   */
  private static Counterexample shortenInTime(CheckSession checkSession, Counterexample found) {
    Duration time = checkSession.options.time();
    double endSeconds =
        time == null
            ? Double.MAX_VALUE
            : Math.min(
                time.toMillis() / 1e3 - SECONDS_FOR_THE_REPLAY,
                checkSession.resourceLimits.elapsedSeconds() + MOST_SECONDS_WHEN_TIMED);
    var best = new AtomicReference<>(found);
    try (var workerPool = new WorkerPool(checkSession.options)) {
      return workerPool.supervise(
          () -> shorten(checkSession, found, best::set),
          () -> {},
          () -> checkSession.resourceLimits.elapsedSeconds() > endSeconds);
    } catch (Counterexample hang) {
      return hang;
    } catch (SearchInconclusive _) {
      if (found.violation.fillsTheHeap()) {
        throw new OutOfMemoryError();
      }
      return best.get();
    }
  }

  private static Counterexample shorten(
      CheckSession checkSession, Counterexample found, Consumer<Counterexample> onConfirmed) {
    // To audit one step takes as long as the system is large, and few of its machines matter.
    if (checkSession.closedSystem.scale() > 1 && !found.violation.fillsTheHeap()) {
      Counterexample brief = new Shrinker(checkSession, found).shrink();
      onConfirmed.accept(brief);
      return confirm(checkSession, brief);
    }
    // The audit comes first, since a handler that is not deterministic explains any other symptom.
    Counterexample confirmed = confirm(checkSession, found);
    if (found.violation.fillsTheHeap()) {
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
        confirm(checkSession, new Shrinker(checkSession, confirmed).shrink()), confirmed);
  }

  /** Runs the steps under audit, and returns what goes wrong or null. */
  private static Counterexample confirm(CheckSession checkSession, Counterexample found) {
    try {
      World world = checkSession.newWorld(true);
      Shrinker.follow(world, found.steps, false);
      judgeEnd(checkSession, world, found.violation.headline());
      return null;
    } catch (Counterexample confirmed) {
      return confirmed;
    } catch (SearchInconclusive _) {
      return null;
    }
  }

  /** Looks for the violations that belong to a run's last state rather than to its last step. */
  static void judgeEnd(CheckSession checkSession, World world, String headline) {
    Check check = world.wiring().check;
    try {
      namedBetweenSteps(check, headline).forEach(condition -> UserCallback.holds(condition, world));
    } catch (ViolationFound thrown) {
      throw new Counterexample(thrown.violation, world.history().steps());
    }
    for (Condition done : check.allFinishes()) {
      if (asksFor(headline, done)) {
        LivenessChecker.judge(checkSession, world.history().steps(), done);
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
            check.allFinishes(),
            goalsOfStages(check.search()))
        .flatMap(List::stream)
        .filter(condition -> isNamedIn(headline, condition));
  }

  private static boolean isNamedIn(String headline, Condition condition) {
    return headline.contains("the predicate \"" + condition.name() + "\"");
  }

  static List<Condition> goalsOfStages(Search search) {
    return search instanceof Search.Staged staged
        ? ImmutableLists.plus(goalsOfStages(staged.finder()), staged.goal())
        : List.of();
  }

  /**
   * The effects of a large system's steps could take many minutes. The rest are then only named.
   */
  private static boolean isTooSlowToWrite(CheckSession checkSession) {
    Duration time = checkSession.options.time();
    return time != null
        && checkSession.closedSystem.scale() > 1
        && checkSession.resourceLimits.elapsedSeconds()
            > time.plus(checkSession.options.patience()).toSeconds();
  }

  static Path write(CheckSession checkSession, Violation violation, List<Step> steps) {
    var entries = new ArrayList<Trace.Entry>();
    boolean lastHangs =
        violation.kind() == Violation.Kind.HANG
            && (namedBetweenSteps(checkSession.check, violation.headline()).findAny().isEmpty()
                || checkSession.check.invariants().stream()
                    .anyMatch(each -> isNamedIn(violation.headline(), each)));
    int safe = lastHangs ? Math.max(0, steps.size() - 1) : steps.size();
    World world = null;
    String name = null;
    try {
      // With no step to take, it may be the first state that hangs.
      world = safe == 0 ? null : checkSession.newWorld(true);
      for (Step step : steps.subList(0, safe)) {
        List<StepInput> possible = world.possible();
        if (!possible.contains(step.input()) || isTooSlowToWrite(checkSession)) {
          break;
        }
        name = Trace.Entry.nameOf(step.input(), possible);
        world.take(step);
        entries.add(Trace.Entry.of(world.history().last(), world.lastReaction()).named(name));
      }
    } catch (Counterexample | SearchInconclusive _) {
      if (world != null) {
        entries.add(Trace.Entry.of(world.history().last(), world.lastReaction()).named(name));
      }
    }
    steps
        .subList(entries.size(), steps.size())
        .forEach(step -> entries.add(Trace.Entry.of(step, null)));
    Class<?> suite = checkSession.options.suite();
    var trace =
        new Trace(
            checkSession.check.name(),
            suite == null ? "" : suite.getName(),
            violation.headline(),
            entries);
    return TraceFile.write(trace, violation, checkSession.options.traces());
  }
}
