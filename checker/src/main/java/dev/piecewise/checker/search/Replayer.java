package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.drive.LibraryReplayer;
import dev.piecewise.checker.secondjvm.ReplayServer;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.ReplayComparison;
import dev.piecewise.checker.trace.StepMatching;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.util.List;

/**
 * Runs a trace again on one thread, under audit. After a step that goes differently it carries on
 * as well as it can, so that an old trace still guards against its bug after the code has changed.
 */
public final class Replayer {
  private Replayer() {}

  /** The second JVM, which replays what the first has found. */
  public static void main(String[] none) {
    ReplayServer.serve(
        (check, trace, options) -> replay(check, trace, options, StepMatching.EXACT));
  }

  /** Replays a trace of machines or of a library. */
  public static Replay replay(Check check, Trace trace, Options options, StepMatching matching) {
    return NondeterminismDetector.untilSettled(
        () ->
            check.library().isPresent()
                ? LibraryReplayer.replay(check, trace, options)
                : replayMachines(check.forTraceOf(trace.headline()), trace, options, matching));
  }

  private static Replay replayMachines(
      Check check, Trace trace, Options options, StepMatching matching) {
    var replayComparison = new ReplayComparison(trace, matching);
    try (var workerPool = new WorkerPool(options)) {
      var checkSession = new CheckSession(check, options, workerPool, new ResourceLimits(options));
      workerPool.supervise(() -> run(checkSession, trace, matching, replayComparison));
      return replayComparison.held();
    } catch (Counterexample found) {
      return replayComparison.violated(found.violation);
    } catch (SearchInconclusive searchInconclusive) {
      return replayComparison.undecided(searchInconclusive.getMessage());
    }
  }

  private static World run(
      CheckSession checkSession,
      Trace trace,
      StepMatching matching,
      ReplayComparison replayComparison) {
    World world = checkSession.newWorld(true);
    for (Trace.Entry entry : trace.entries()) {
      List<StepInput> possible = world.possible();
      StepInput stepInput = matching.find(entry, possible).orElse(null);
      if (stepInput == null) {
        replayComparison.impossible(entry, possible);
        continue;
      }
      replayComparison.begin(entry);
      try {
        world.take(new Step(stepInput, entry.choices(), entry.cut()));
      } finally {
        replayComparison.compare(
            entry,
            Trace.Entry.of(world.history().last(), world.lastReaction()).named(entry.input()));
      }
    }
    if (world.dyingNode().isEmpty()) {
      ConfirmedViolation.judgeEnd(checkSession, world, trace.headline());
    }
    if (trace.headline().startsWith("progress: ")
        && checkSession.check.allFinishes().stream()
            .noneMatch(it -> ConfirmedViolation.asksFor(trace.headline(), it))) {
      throw new SearchInconclusive("the check no longer has the trace's promise of progress");
    }
    return world;
  }
}
