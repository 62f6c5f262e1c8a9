package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.refine.MatchCache;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.checker.world.StepHistory;
import dev.piecewise.checker.world.World;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Worlds and trace files of a check, for those who look into a violation after the search. */
public final class Rerun {
  private final CheckSession checkSession;

  public Rerun(Check check, Options options, WorkerPool workerPool) {
    checkSession = new CheckSession(check, options, workerPool, new ResourceLimits(options));
  }

  public World newWorld() {
    return checkSession.exactWorld(false);
  }

  /**
   * A world that has taken some steps again, for a search to go on from.
   *
   * @param matchCache the calling thread's own
   */
  public World resume(StepHistory stepHistory, MatchCache matchCache) {
    checkSession.limitAcceptor();
    return checkSession.resume(stepHistory, 0, false, matchCache);
  }

  /** The violation that a search of this check found, with the steps that its trace names. */
  public Counterexample runOf(Result failed) {
    Trace trace = TraceFile.read(failed.trace().orElseThrow());
    return new Counterexample(failed.violation().orElseThrow(), stepsOf(trace));
  }

  private List<Step> stepsOf(Trace trace) {
    World world = newWorld();
    try {
      for (Trace.Entry entry : trace.entries()) {
        Optional<StepInput> input = entry.among(world.possible());
        if (input.isEmpty()) {
          break;
        }
        world.take(new Step(input.get(), entry.choices(), entry.cut()));
      }
      return world.history().steps();
    } catch (Counterexample last) {
      return last.steps;
    }
  }

  /** See {@link StuckStateDetector#requireWayOut}. */
  public void requireWayOut(World world, Condition done, int mostStates) {
    StuckStateDetector.requireWayOut(world, done, mostStates);
  }

  /** Leaves out the steps that a violation does not need. */
  public Counterexample shorten(Counterexample found) {
    return new Shrinker(checkSession, found).shrink();
  }

  /** Writes a trace, however little time is left. */
  public Path write(Counterexample found) {
    checkSession.resourceLimits.liftTimeLimit();
    return ConfirmedViolation.write(checkSession, found.violation, found.steps);
  }
}
