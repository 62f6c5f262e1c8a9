package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.StepMatching;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks for a trace's violation in changed code, by following the trace ever more loosely. Each try
 * is a real run, so a loose match can miss the violation but never invent one.
 */
public final class TraceUpdater {
  private static final int MOST_ADDED_STEPS_IN_A_ROW = 100;
  private static final Pattern WORD = Pattern.compile("\\w+");

  /** Which steps a try takes that the trace does not have. */
  private enum AddedSteps {
    NONE,
    /** Starts, messages and prompt reminders of kinds that the trace never mentions. */
    NEW_KINDS,
    /** Those, and work inside nodes whenever the trace's next step is not possible. */
    LOCAL_WORK
  }

  private final Trace trace;
  private final StepMatching matching;
  private final AddedSteps added;
  private final Set<String> knownWords;

  private TraceUpdater(Trace trace, StepMatching matching, AddedSteps added) {
    this.trace = trace;
    this.matching = matching;
    this.added = added;
    knownWords =
        trace.entries().stream()
            .flatMap(entry -> Stream.concat(Stream.of(entry.input()), entry.effects().stream()))
            .flatMap(line -> WORD.matcher(line).results().map(MatchResult::group))
            .collect(Collectors.toSet());
  }

  /** Writes an exact trace of the same violation to the options' folder, if a try ends in it. */
  public static Optional<Path> update(Check check, Trace trace, Options options) {
    for (AddedSteps added : AddedSteps.values()) {
      for (StepMatching matching : List.of(StepMatching.SHARED_FIELDS, StepMatching.NEAREST)) {
        Optional<Path> written =
            new TraceUpdater(trace, matching, added)
                .attempt(check.forTraceOf(trace.headline()), options);
        if (written.isPresent()) {
          return written;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Path> attempt(Check check, Options options) {
    try (var workerPool = new WorkerPool(options)) {
      var checkSession = new CheckSession(check, options, workerPool, new ResourceLimits(options));
      try {
        workerPool.supervise(() -> follow(checkSession));
      } catch (Counterexample found) {
        if (found.violation.headline().equals(trace.headline())) {
          return Optional.of(ConfirmedViolation.write(checkSession, found.violation, found.steps));
        }
      }
    } catch (SearchInconclusive _) {
      // Another try may still be judged.
    }
    return Optional.empty();
  }

  private World follow(CheckSession checkSession) {
    World world = checkSession.newWorld(trace.headline().startsWith("nondeterminism: "));
    for (Trace.Entry entry : trace.entries()) {
      takeAdded(world, this::isOfNewKind);
      if (added == AddedSteps.LOCAL_WORK) {
        for (int taken = 0;
            taken < MOST_ADDED_STEPS_IN_A_ROW
                && matching.find(entry, world.possible()).isEmpty()
                && takeOne(world, each -> isLocalWork(each) || isOfNewKind(each));
            taken++) {}
      }
      matching
          .find(entry, world.possible())
          .ifPresent(input -> world.take(new Step(input, entry.choices(), entry.cut())));
    }
    takeAdded(
        world, each -> isOfNewKind(each) || (added == AddedSteps.LOCAL_WORK && isLocalWork(each)));
    if (world.dyingNode().isEmpty()) {
      ConfirmedViolation.judgeEnd(checkSession, world, trace.headline());
    }
    return world;
  }

  private void takeAdded(World world, Predicate<StepInput> wanted) {
    for (int taken = 0;
        added != AddedSteps.NONE && taken < MOST_ADDED_STEPS_IN_A_ROW && takeOne(world, wanted);
        taken++) {}
  }

  private static boolean takeOne(World world, Predicate<StepInput> wanted) {
    Optional<StepInput> input = world.possible().stream().filter(wanted).findFirst();
    input.ifPresent(each -> world.take(new Step(each)));
    return input.isPresent();
  }

  private boolean isOfNewKind(StepInput input) {
    if (input instanceof StepInput.Start(var machine)) {
      return WORD.matcher(machine.toString())
          .results()
          .anyMatch(word -> !knownWords.contains(word.group()));
    }
    return (input instanceof StepInput.Deliver
            || (input instanceof StepInput.Remind && isLocalWork(input)))
        && !knownWords.contains(input.kind());
  }

  private static boolean isLocalWork(StepInput input) {
    return input.calm() == StepInput.Calm.AT_ONCE;
  }
}
