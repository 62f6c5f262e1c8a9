package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.nio.file.Path;
import java.util.Optional;

/** Looks for a trace's violation in changed code, by following the trace ever more loosely. */
public final class TraceUpdater {
  private TraceUpdater() {}

  /** Writes an exact trace of the same violation to the options' folder, if a try ends in it. */
  public static Optional<Path> update(Check check, Trace trace, Options options) {
    return LooseReplay.allOf(trace).stream()
        .flatMap(
            replay ->
                attempt(replay, check.forTraceOf(trace.headline()), trace.headline(), options)
                    .stream())
        .findFirst();
  }

  private static Optional<Path> attempt(
      LooseReplay replay, Check check, String headline, Options options) {
    try (var workerPool = new WorkerPool(options)) {
      var checkSession = new CheckSession(check, options, workerPool, new ResourceLimits(options));
      try {
        workerPool.supervise(() -> follow(replay, checkSession, headline));
      } catch (Counterexample found) {
        if (found.violation.headline().equals(headline)) {
          return Optional.of(ConfirmedViolation.write(checkSession, found.violation, found.steps));
        }
      }
    } catch (SearchInconclusive _) {
      // Another try may still be judged.
    }
    return Optional.empty();
  }

  private static World follow(LooseReplay replay, CheckSession checkSession, String headline) {
    World world = checkSession.newWorld(headline.startsWith("nondeterminism: "));
    replay.follow(world, world::take);
    if (world.dyingNode().isEmpty()) {
      ConfirmedViolation.judgeEnd(checkSession, world, headline);
    }
    return world;
  }
}
