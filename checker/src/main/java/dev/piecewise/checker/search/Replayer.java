package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.drive.LibraryReplayer;
import dev.piecewise.checker.secondjvm.ReplayServer;
import dev.piecewise.checker.step.Choices;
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
import java.util.function.Supplier;

/**
 * Runs a trace again on one thread, under audit. After a step that goes differently it carries on
 * as well as it can, so that an old trace still guards against its bug after the code has changed.
 */
public final class Replayer {
  private static final int MOST_OTHER_CHOICES = 64;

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

  /** A new choice may have taken the trace's answer, and so have led the last step past the bug. */
  private static void tryOtherChoices(
      CheckSession checkSession, List<Step> steps, Trace trace, ReplayComparison replayComparison) {
    if (steps.isEmpty() || steps.getLast().choices().isEmpty()) {
      return;
    }
    World before = checkSession.newWorld(false);
    before.retrace(steps.subList(0, steps.size() - 1), 0);
    if (before.dyingNode().isPresent()) {
      return;
    }
    Supplier<World> copies = before.copies();
    Choices choices = Choices.following(List.of());
    for (int tried = 0; choices != null && tried < MOST_OTHER_CHOICES; tried++) {
      World world = copies.get();
      try {
        world.take(steps.getLast().input(), choices, steps.getLast().cut());
      } catch (Counterexample found) {
        if (found.violation.headline().equals(trace.headline())) {
          Trace.Entry last = trace.entries().getLast();
          replayComparison.compare(
              last,
              Trace.Entry.of(world.history().last(), world.lastReaction()).named(last.input()));
          throw found;
        }
      }
      choices = choices.next();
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
    if (!trace.headline().isEmpty() && replayComparison.isOnCourse()) {
      tryOtherChoices(checkSession, world.history().steps(), trace, replayComparison);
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
