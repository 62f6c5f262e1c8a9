package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The few runs of a search that are replayed in a second JVM. Thread-safe. */
final class RunSample {
  private static final int MOST_RUNS = 3;

  /** For all of them together. Each step is audited twice, which is slow in a new JVM. */
  private static final int MOST_STEPS = 600;

  private static final int MOST_STEPS_WHEN_TIMED = 40;

  private final List<List<Step>> runs = new CopyOnWriteArrayList<>();

  boolean wantsMore() {
    return runs.size() < MOST_RUNS;
  }

  /** The latest run goes first. */
  void add(List<Step> run) {
    runs.addFirst(run);
  }

  /**
   * Takes the runs again under audit, and writes their steps down. That may find a violation.
   *
   * @param time null, or how long it may take
   */
  List<Trace> traces(Check check, Options options, Duration time) {
    var resourceLimits = new ResourceLimits(options.time(time));
    try (var workerPool = new WorkerPool(options)) {
      var checkSession = new CheckSession(check, options, workerPool, resourceLimits);
      return workerPool.supervise(
          () -> write(checkSession, time == null ? MOST_STEPS : MOST_STEPS_WHEN_TIMED));
    }
  }

  private List<Trace> write(CheckSession checkSession, int mostSteps) {
    var traces = new ArrayList<Trace>();
    int left = mostSteps;
    for (List<Step> run : runs) {
      if (left > 0) {
        List<Trace.Entry> entries =
            entriesOf(checkSession, run.subList(0, Math.min(left, run.size())));
        traces.add(new Trace(checkSession.check.name(), "", "", entries));
        left -= run.size();
      }
    }
    return traces;
  }

  private static List<Trace.Entry> entriesOf(CheckSession checkSession, List<Step> steps) {
    var entries = new ArrayList<Trace.Entry>();
    try {
      World world = checkSession.newWorld(true);
      for (Step step : steps) {
        checkSession.resourceLimits.requireTime();
        List<StepInput> possible = world.possible();
        if (!possible.contains(step.input())) {
          break;
        }
        String name = Trace.Entry.nameOf(step.input(), possible);
        world.take(step);
        entries.add(Trace.Entry.of(world.history().last(), world.lastReaction()).named(name));
      }
    } catch (SearchInconclusive _) {
      // The time is up, or the model has too many states to follow them all. The rest will do.
    }
    return entries;
  }
}
