package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.agent.ExecutedMethods;
import dev.piecewise.checker.agent.ExitGuard;
import dev.piecewise.checker.agent.StaticInitializers;
import dev.piecewise.checker.drive.StatelessChecker;
import dev.piecewise.checker.packed.InternTables;
import dev.piecewise.checker.secondjvm.ReplayConfirmation;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.CpuScheduler;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.StepHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs one check, and says honestly how far it got. */
public final class Checker {
  private static final int FIRST_ROUND_RUNS = 600;
  private static final int ROUNDS_BEFORE_REPEATING = 5;
  private static final int MORE_ROUNDS_FOR_GOALS = 8;
  private static final int FEWEST_RUNS_FOR_GOALS = 600;
  private static final int FEW_CAMPAIGNS = 4;
  private static final double DRAWN_WHEN_TIMED = 1 / 3.0;
  private static final int DECLARED_FOR_EACH_DRAWN = 8;
  private static final int SCOUTS = 128;
  static final int SCOUTS_STEPS = 200;
  private static final int SCOUTS_MESSAGES = 50;

  /**
   * What a timed run of many checks may change in each.
   *
   * @param allowsPartial whether runs that the clock ended before the check's goals count as a
   *     sample
   * @param aims whether runs begin again from the steps that pass probes
   * @param goalsAfter the share of the time after which the kept runs are followed
   */
  record Policy(boolean allowsPartial, boolean aims, double goalsAfter) {
    static final Policy PLAIN = new Policy(false, false, 0.5);
  }

  Policy policy = Policy.PLAIN;

  /** As in {@link TimeSlicedRunner.Item}. */
  Path goalFolder;

  /** Null, or says whether its pass is among the few that a second JVM confirms. */
  BooleanSupplier confirmsPass;

  /** Null unless the search is only for some goals. */
  GoalSearch goalSearch;

  /** Null without a folder. */
  private GoalTraces goalTraces;

  private final Check check;
  private final Options options;

  /** Null unless it shares its time with other checks. */
  private final CpuScheduler.Share share;

  private final Runnable onViolation;

  /** Null unless the result is to be confirmed. */
  private ReplayConfirmation confirmation;

  private CheckSession checkSession;
  private volatile BreadthFirst pass;
  private long states;
  private long storedBytes;
  private int startsUsed;

  /** What has been established so far, in words. */
  private final StringJoiner covered = new StringJoiner("; ");

  private String caveat = "";

  /** The goals that the scouts did not reach. Null until they have made all their runs. */
  private volatile List<String> missedByScouts;

  public Checker(Check check, Options options) {
    this(check, options, null, () -> {});
  }

  /** One of several, whose owner is told of a violation before its trace is shortened. */
  Checker(Check check, Options options, CpuScheduler.Share share, Runnable onViolation) {
    this.share = share;
    this.onViolation = onViolation;
    this.check = check;
    this.options = options;
  }

  /** Searches, and has what it finds confirmed in a second JVM. */
  public Result run() {
    try (var exitGuard = ExitGuard.open()) {
      Result result = ExecutedMethods.forCheck(check.name(), this::runAndReplay);
      if (!result.verdict().passed()) {
        return result;
      }
      return Optional.ofNullable(checkSession)
          .flatMap(session -> session.workerPool.staticState.objection(check.ignoredStatics()))
          .or(exitGuard::objection)
          .map(result::doubted)
          .orElse(result);
    }
  }

  private Result runAndReplay() {
    try (var confirmation = new ReplayConfirmation(check, options, Replayer.class, confirmsPass)) {
      this.confirmation = confirmation;
      int taints = StaticInitializers.taints().size();
      Result result = runUnconfirmed();
      if (result.verdict() == Verdict.SAMPLED && isCalledOff()) {
        return result;
      }
      Result confirmed = confirmation.confirm(result);
      // A run that set off a spoiled initializer had no hooks for it yet, unlike its repetition.
      boolean explained =
          SearchInconclusive.raisesAlarm(confirmed.summary())
              && StaticInitializers.taints().size() > taints;
      if (options.time() != null || !(explained || confirmation.sawMore())) {
        return confirmed;
      }
    }
    var again = new Checker(check, options, share, onViolation);
    again.goalFolder = goalFolder;
    again.goalSearch = goalSearch;
    again.confirmsPass = confirmsPass;
    return again.run();
  }

  /** The sample of a check that another's violation has stopped is worth no wait. */
  private boolean isCalledOff() {
    return share != null && share.isStopped();
  }

  /** For a search whose result is only a step of other work. */
  public Result runUnconfirmed() {
    return check.library().isPresent() ? runLibrary() : runMachines();
  }

  private Result runLibrary() {
    var checker = new StatelessChecker(check, options, share, onViolation);
    Result result = checker.run(() -> pollConfirmation(checker::sample));
    if (result.verdict().passed()) {
      handIn(result.verdict(), checker::sample);
    }
    return result;
  }

  private void pollConfirmation(Supplier<List<Trace>> sample) {
    if (confirmation != null) {
      confirmation.poll(sample);
    }
  }

  private void handIn(Verdict verdict, Supplier<List<Trace>> sample) {
    if (confirmation != null && !(verdict == Verdict.SAMPLED && isCalledOff())) {
      confirmation.finish(sample);
    }
  }

  private List<Trace> writeSample() {
    return checkSession.sample.traces(check, options, confirmation.timeLeft());
  }

  private Result runMachines() {
    var resourceLimits = new ResourceLimits(options, share);
    try {
      Result result = searchMachines(resourceLimits);
      if (result.verdict().passed()) {
        handIn(result.verdict(), this::writeSample);
      }
      if (goalTraces != null && !isCalledOff()) {
        keepRunsToGoals();
      }
      return result;
    } catch (Counterexample found) {
      return violated(found);
    }
  }

  private void keepRunsToGoals() {
    try {
      goalTraces.keep();
    } catch (IOException e) {
      System.err.println("The runs to the goals of " + check.name() + " could not be kept: " + e);
    }
  }

  private Result violated(Counterexample found) {
    summarize(null);
    checkSession.resourceLimits.liftTimeLimit();
    onViolation.run();
    try {
      ConfirmedViolation confirmedViolation = ConfirmedViolation.of(checkSession, found);
      return result(Verdict.VIOLATED, confirmedViolation.violation(), confirmedViolation.file());
    } catch (SearchInconclusive unrepeatable) {
      covered.add(unrepeatable.getMessage());
      return result(Verdict.INCONCLUSIVE, null, null);
    } catch (OutOfMemoryError _) {
      covered.add(ResourceLimits.OUT_OF_MEMORY);
      return result(Verdict.INCONCLUSIVE, null, null);
    }
  }

  private Result searchMachines(ResourceLimits resourceLimits) {
    try (var workerPool = new WorkerPool(options)) {
      checkSession = new CheckSession(check, options, workerPool, resourceLimits);
      checkSession.aims = policy.aims();
      if (goalFolder != null) {
        checkSession.coverage.keepRunsToGoals();
        goalTraces = new GoalTraces(checkSession, goalFolder, !policy.allowsPartial());
        checkSession.hints = goalTraces::hintFor;
      }
      if (goalSearch != null) {
        resourceLimits.endWhen(() -> goalSearch.isOver(checkSession.coverage));
      }
      if (isOnAgenda()) {
        share.favourWhile(this::isBehind);
        share.urgeWhile(() -> checkSession.schedules.sum() == 0 || !unreachedGoals().isEmpty());
      }
      Verdict verdict =
          workerPool.supervise(
              this::search, this::reportProgress, checkSession.resourceLimits::isTimeUp);
      if (verdict != Verdict.EXHAUSTED) {
        checkSession.requireAllExplained();
      }
      if (goalSearch != null) {
        return afterGoalSearch(!resourceLimits.isTimeUp());
      }
      List<String> missing = checkSession.coverage.missing();
      return missing.isEmpty() ? result(verdict, null, null) : unreached(missing);
    } catch (SearchInconclusive last) {
      SearchInconclusive searchInconclusive =
          Objects.requireNonNullElse(checkSession.unexplained, last);
      if (searchInconclusive.isForWantOfResources() && missedByScouts != null) {
        return unfinished(searchInconclusive.getMessage());
      }
      summarize(searchInconclusive.getMessage());
      if (searchInconclusive.isForWantOfResources() && goalSearch != null) {
        return afterGoalSearch(false);
      } else if (searchInconclusive.isForWantOfResources() && mayBePartial()) {
        return partial(List.of("the search as it is declared"));
      }
      checkSession.resourceLimits.liftTimeLimit();
      return result(
          Verdict.INCONCLUSIVE,
          null,
          searchInconclusive.steps == null
              ? null
              : ConfirmedViolation.undecided(checkSession, searchInconclusive));
    } catch (OutOfMemoryError _) {
      summarize(ResourceLimits.OUT_OF_MEMORY);
      return result(Verdict.INCONCLUSIVE, null, null);
    }
  }

  private boolean isBehind() {
    return check.search().samples()
        ? checkSession.schedules.sum() == 0 || !checkSession.coverage.missing().isEmpty()
        : missedByScouts == null;
  }

  /** One that has made as many runs as it would without a clock has not merely lacked time. */
  private boolean mayBePartial() {
    long runs = checkSession.schedules.sum();
    return policy.allowsPartial()
        && goalTraces != null
        && !isCalledOff()
        && runs > 0
        && runs < mostRuns(check.search());
  }

  private static double mostRuns(Search search) {
    return switch (search) {
      case Search.Exhaustive _ -> Double.POSITIVE_INFINITY;
      case Search.Deep deep ->
          deep.runs() * (1.0 + roundsForGoals(deep)) * RunBatch.RUNS_PER_RESTART;
      case Search.Staged staged -> mostRuns(staged.finder()) + mostRuns(staged.then());
    };
  }

  /** The goals of a partial sample that no run is known to reach. Until one is, it is no pass. */
  List<String> unreachedGoals() {
    return goalTraces == null ? List.of() : goalTraces.unreached();
  }

  private Result partial(List<String> missing) {
    goalTraces.replay();
    covered.add(Result.PARTIAL + String.join(", ", missing));
    return result(Verdict.SAMPLED, null, null);
  }

  private Result afterGoalSearch(boolean ranToItsEnd) {
    Optional<String> failure = goalSearch.failure(checkSession.coverage, ranToItsEnd);
    if (failure.isEmpty() && goalSearch.goals().stream().anyMatch(goalTraces::lacksRunFrom)) {
      goalTraces.runLastStage();
      if (!checkSession.hasRunLastStage) {
        failure = Optional.of("its last stage finished no run. Check it without --time");
      }
    }
    failure.ifPresent(covered::add);
    return result(failure.isEmpty() ? Verdict.SAMPLED : Verdict.INCONCLUSIVE, null, null);
  }

  private boolean isOnAgenda() {
    return share != null && options.time() != null;
  }

  private Verdict search() {
    checkSession.resourceLimits.takeTurn();
    Search last = check.search();
    if (last.bounds().most(Bounds.Limit.CRASHES) > 0
        && checkSession.closedSystem.crashes.isEmpty()) {
      covered.add("no node can crash");
    }
    if (last.samples()) {
      sample();
      return Verdict.SAMPLED;
    } else if (check.isPrompt()) {
      throw new CompositionError(
          "The check %s must finish promptly, which only a deep search tests. Give it one.",
          check.name());
    }
    List<StepHistory> starts = List.of(StepHistory.EMPTY);
    if (last instanceof Search.Staged staged) {
      starts = new StartStates(checkSession).find(staged, staged.starts());
      covered.add("from " + starts.size() + " states where " + staged.goal().name());
      last = staged.then();
    }
    if (isOnAgenda()) {
      scout(last.bounds(), starts);
    }
    exhaust(last.bounds(), starts);
    // Everything after a few sampled starts is still only a sample of the whole.
    return last == check.search() ? Verdict.EXHAUSTED : Verdict.SAMPLED;
  }

  /**
   * Makes the declared runs. With a time limit it makes rounds of them instead, each longer than
   * the last and from new starts, so that neither a short nor a long time hangs on a few lucky
   * states.
   */
  private void sample() {
    Search.Staged staged = check.search() instanceof Search.Staged stage ? stage : null;
    var deep = (Search.Deep) (staged == null ? check.search() : staged.then());
    boolean timed = checkSession.resourceLimits.isTimed();

    long runs = 0;
    List<StepHistory> starts = List.of(StepHistory.EMPTY);
    for (int round = 0; round == 0 || (timed && !checkSession.resourceLimits.isTimeUp()); round++) {
      if (staged != null) {
        int wanted = timed ? Math.min(staged.starts(), 2 + 2 * round) : staged.starts();
        starts = round == 0 ? newStarts(staged, wanted) : otherStarts(staged, wanted, starts);
      }
      var search = new RandomSearch(checkSession, deep, starts, null, 0);
      long before = checkSession.schedules.sum();
      if (timed) {
        long each = (long) FIRST_ROUND_RUNS << (round % ROUNDS_BEFORE_REPEATING);
        search.drawnShare = check.drawsSettings() ? DRAWN_WHEN_TIMED : 0;
        search.run(each * options.threads(), each);
      } else {
        search.run();
        // A rare goal must not hang on the luck of one seed, so the search goes on for a while.
        for (int more = 0;
            more < roundsForGoals(deep) && !checkSession.coverage.missing().isEmpty();
            more++) {
          if (staged != null && more % 2 == 1) {
            starts = otherStarts(staged, staged.starts(), starts);
            search = new RandomSearch(checkSession, deep, starts, null, 0);
          }
          search.run(deep.runs(), Math.ceilDiv(deep.runs(), FEW_CAMPAIGNS));
        }
        if (check.drawsSettings()) {
          long drawn = Math.ceilDiv(deep.runs(), DECLARED_FOR_EACH_DRAWN);
          search.drawnShare = 1;
          search.run(drawn, Math.ceilDiv(drawn, FEW_CAMPAIGNS));
        }
      }
      runs += checkSession.schedules.sum() - before;
    }
    // The runs that only looked for starts do not count.
    if (runs == 0) {
      throw new SearchInconclusive(ResourceLimits.OUT_OF_TIME);
    }
    if (staged != null) {
      covered.add("from " + startsUsed + " states where " + staged.goal().name());
    }
    covered.add(sampled() + " within " + check.describe(deep.bounds()));
  }

  private List<StepHistory> newStarts(Search.Staged staged, int wanted) {
    List<StepHistory> starts = new StartStates(checkSession).find(staged, wanted);
    startsUsed += starts.size();
    return starts;
  }

  private List<StepHistory> otherStarts(Search.Staged staged, int wanted, List<StepHistory> old) {
    try {
      return newStarts(staged, wanted);
    } catch (SearchInconclusive failure) {
      if (!isBadLuck(failure)) {
        throw failure;
      }
      return old;
    }
  }

  /** A check of a few long runs would otherwise miss a rare goal by mere bad luck. */
  private static long roundsForGoals(Search.Deep deep) {
    return Math.max(MORE_ROUNDS_FOR_GOALS, Math.ceilDiv(FEWEST_RUNS_FOR_GOALS, deep.runs()));
  }

  /** Whether a search for new starts merely found none, so that the old ones will have to do. */
  private boolean isBadLuck(SearchInconclusive failure) {
    return failure.isUnreached()
        || (failure.steps == null && checkSession.resourceLimits.isTimeUp());
  }

  /**
   * An exhaustive search that the clock may end has seen only shallow states, so some random runs
   * go first. They leave out the bounds on messages, which only keep the states few.
   */
  private void scout(Bounds bounds, List<StepHistory> starts) {
    Bounds roomy = bounds.inFlight(SCOUTS_MESSAGES).queued(SCOUTS_MESSAGES);
    var scouts = (Search.Deep) Search.deep(roomy, SCOUTS, SCOUTS_STEPS);
    var search = new RandomSearch(checkSession, scouts, starts, null, 0);
    List<String> missed = checkSession.coverage.disregarding(() -> search.run(SCOUTS, SCOUTS));
    checkSession.resourceLimits.requireTime();
    missedByScouts = missed;
  }

  /**
   * An exhaustive search that was cut short is a sample, and says which bounds it did finish. What
   * the scouts reached counts for a sample.
   */
  private Result unfinished(String why) {
    covered.add(sampled());
    summarize("its exhaustive search " + why);
    List<String> missing =
        checkSession.coverage.missing().stream().filter(missedByScouts::contains).toList();
    if (!missing.isEmpty() && mayBePartial()) {
      return partial(missing);
    } else if (!missing.isEmpty()) {
      covered.add("it had yet to reach " + String.join(", ", missing));
    }
    return result(missing.isEmpty() ? Verdict.SAMPLED : Verdict.INCONCLUSIVE, null, null);
  }

  private void exhaust(Bounds target, List<StepHistory> starts) {
    var internTables = new InternTables(checkSession.closedSystem, checkSession.coverage);
    for (Bounds bounds : target.rising()) {
      checkSession.coverage.forgetCuts();
      pass = new BreadthFirst(checkSession, internTables, bounds, options.reductions());
      pass.run(starts);
      if (pass.hasMisled() || (bounds.equals(target) && pass.mayHaveHiddenAGoal())) {
        pass = new BreadthFirst(checkSession, internTables, bounds, false);
        pass.run(starts);
      }
      check
          .finishes()
          .forEach(done -> new ExhaustiveLiveness(checkSession, internTables, pass, done).run());
      caveat =
          String.format(
              Locale.ROOT, "all %,d states within %s", pass.states(), check.describe(bounds));
      options.progress().accept(check.name() + ": " + caveat);
    }
    covered.add(caveat);
    if (confirmation != null) {
      checkSession.sample.add(pass.longestPath());
    }
    List<String> cutBy = checkSession.coverage.cutBy();
    covered.add(
        cutBy.isEmpty() ? "no bound cut anything off" : "cut off by " + String.join(", ", cutBy));
    release();
  }

  private void reportProgress() {
    options.progress().accept(check.name() + ": " + reach());
    pollConfirmation(this::writeSample);
    // That neither delays an early find, nor leaves a lost goal without time to be found again.
    if (goalTraces != null
        && policy.allowsPartial()
        && checkSession.resourceLimits.hasUsed(policy.goalsAfter())) {
      goalTraces.replay();
      goalTraces.prepare();
    }
  }

  private String reach() {
    BreadthFirst now = pass;
    return now == null
        ? sampled()
        : String.format(
            Locale.ROOT, "%,d states, complete to depth %d", now.states(), now.levels().size());
  }

  /** Describes a search that ended early. */
  private void summarize(String why) {
    String reach = reach();
    release();
    covered.add((why == null ? "" : why + ", ") + "after " + reach);
    if (!caveat.isEmpty()) {
      covered.add("before that, " + caveat);
    }
  }

  private void release() {
    if (pass != null) {
      states = pass.states();
      storedBytes = pass.storedBytes();
      pass = null;
    }
  }

  private String sampled() {
    return String.format(
        Locale.ROOT,
        "%,d runs with %,d steps",
        checkSession.schedules.sum(),
        checkSession.steps.sum());
  }

  private Result unreached(List<String> missing) {
    // A search that the clock ended may simply not have got there yet.
    if (check.search().samples() && mayBePartial()) {
      return partial(missing);
    } else if (check.search().samples() && checkSession.resourceLimits.isTimed()) {
      covered.add("ran out of time before reaching " + String.join(", ", missing));
    } else {
      covered.add(SearchInconclusive.unreached(missing).getMessage());
    }
    return result(Verdict.INCONCLUSIVE, null, null);
  }

  private Result result(Verdict verdict, Violation violation, Path trace) {
    if (check.model().isPresent()) {
      covered.add(
          String.format(
              Locale.ROOT,
              "up to %,d model states explain a run",
              checkSession.coverage.mostModelStates()));
    }
    return new Result(
        check,
        verdict,
        states,
        storedBytes,
        checkSession.schedules.sum(),
        checkSession.steps.sum(),
        isOnAgenda() ? share.usedSeconds() : checkSession.resourceLimits.elapsedSeconds(),
        checkSession.coverage.cutBy(),
        covered.toString(),
        Optional.ofNullable(violation),
        Optional.ofNullable(trace));
  }
}
