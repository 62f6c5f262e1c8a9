package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search.Strategy;
import dev.piecewise.checker.agent.WatchedThread;
import dev.piecewise.checker.refine.MatchCache;
import dev.piecewise.checker.search.RareStates.Way;
import dev.piecewise.checker.search.Scheduler.Weather;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.world.StepHistory;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Some runs of a {@link RandomSearch} on one thread, which learn from each other what is rare. */
final class RunBatch {
  /** Auditing a run for determinism makes it many times slower. */
  private static final int AUDIT_ONE_IN = 256;

  /** So does following every way in which the model explains it, and not just one. */
  private static final int EVERY_EXPLANATION_ONE_IN = 16;

  private static final int THRIFT_WHEN_TIMED = 8;
  private static final int FIRST_SLOW_RUN = 50;

  private static final int STEPS_BETWEEN_TURNS = 256;

  /** Getting back to a rare state costs as much as a run, so several runs begin there. */
  static final int RUNS_PER_RESTART = 6;

  private static final int SHORTEST_RESTART = 16;

  /** In a hurry, most runs test the invariants only at so many steps. Most violations last. */
  private static final int STEPS_PER_TEST = 5;

  /** The share of runs that have no faults for a while at first. */
  private static final double SPARED = 0.6;

  /** The share of restarts that begin at the edit, once a run has reached it. */
  private static final double AT_THE_EDIT = 0.6;

  /**
   * The share of a timed search's runs that have a {@link TimerInterrupter}. A declared search has
   * none, so that its seed gives the runs by which its goals and bounds were chosen.
   */
  private static final double WRITES_INTERRUPTED = 0.2;

  private static final double AFTERSHOCK = 0.5;
  private static final int LONGEST_AFTERSHOCK = 40;

  private static final List<Limit> BUDGETS =
      List.of(Limit.CRASHES, Limit.DAMAGED_DISKS, Limit.DUPLICATES, Limit.TIMERS, Limit.MISHAPS);

  private final RandomSearch owner;
  private final CheckSession checkSession;
  private final Bounds bounds;
  private final int stepsEach;
  private final List<Strategy> strategies;
  private final SplittableRandom random;
  private final boolean hurried;
  private final MatchCache matchCache = new MatchCache();

  /** One for each aspect of novelty. Empty if no run restarts. */
  private final List<RareStates> rare;

  /** The states just after steps through edited lines, by the branches that they took there. */
  private final RareStates edited = new RareStates();

  /** The runs that met the search's goal, and how many of them end this batch. */
  private final List<StepHistory> met = new ArrayList<>();

  private final long quota;

  private long attempts;
  private long freshRuns;
  private long freshSteps;
  private long restartedSteps;

  RunBatch(RandomSearch owner, CheckSession checkSession, SplittableRandom random, long quota) {
    this.quota = quota;
    this.owner = owner;
    this.checkSession = checkSession;
    this.random = random;
    bounds = owner.search.bounds();
    stepsEach = owner.search.stepsEach();
    strategies = owner.search.strategies();
    hurried = checkSession.resourceLimits.isTimed();
    int ways = strategies.contains(Strategy.RESTARTS) ? StateNovelty.Aspect.values().length : 0;
    rare = Stream.generate(RareStates::new).limit(ways).toList();
  }

  /**
   * Makes the runs with these numbers, and returns those that met the goal. All those from one
   * restart count as one.
   */
  List<StepHistory> run(long first, long end) {
    for (long run = first; run < end && !isOver(); run++) {
      checkSession.limitAcceptor();
      RareStates from = rare.isEmpty() ? null : rare.get(random.nextInt(rare.size()));
      from = edited.size() > 0 && random.nextDouble() < AT_THE_EDIT ? edited : from;
      Optional<Way> hint = checkSession.hints.apply(owner, random);
      if (hint.isPresent()) {
        restart(hint.get());
      } else if (from != null && from.size() > 0 && restartedSteps < freshSteps) {
        restart(from.pick(random));
      } else {
        begin(run);
      }
    }
    return met;
  }

  private boolean isOver() {
    return met.size() >= quota || owner.isOver();
  }

  private void begin(long run) {
    long thrift = hurried ? THRIFT_WHEN_TIMED : 1;
    // Against the clock the slow kinds of run come late, since a shallow bug should show at once.
    long number = hurried ? freshRuns++ + AUDIT_ONE_IN * thrift - FIRST_SLOW_RUN : run;
    boolean audited = number % (AUDIT_ONE_IN * thrift) == 0;
    boolean witnessed = number % (EVERY_EXPLANATION_ONE_IN * thrift) != 0;
    StepHistory start = drawStart();
    Strategy strategy = strategies.get(random.nextInt(strategies.size()));
    // Even chances find a quarter as many hard bugs as the others do.
    if (strategies.contains(Strategy.SWARM)
        && random.nextInt(strategy == Strategy.UNIFORM ? 5 : 2) > 0) {
      strategy = Strategy.SWARM;
    }
    var way = new Way(start, start.length(), FaultWindow.NO_NODE);
    // A slow check would otherwise spend its first seconds on one run.
    boolean isBrief = hurried && (audited || !witnessed || checkSession.schedules.sum() == 0);
    int steps = isBrief ? Math.min(stepsEach, 100) : lengthOfRun();
    freshSteps +=
        attempt(
            () ->
                checkSession.resume(start, start.length(), audited, witnessed ? matchCache : null),
            way,
            strategy,
            steps);
  }

  private StepHistory drawStart() {
    if (owner.drawnShare == 0 || random.nextDouble() >= owner.drawnShare) {
      return owner.starts.get(random.nextInt(owner.starts.size()));
    }
    List<Integer> number = List.of(random.nextInt(StepInput.DrawSettings.DRAWS));
    return StepHistory.EMPTY.then(new Step(new StepInput.DrawSettings(), number, Step.WHOLE));
  }

  /** Faults must sometimes stop early, since a later one may free a run that was stuck. */
  private int lengthOfRun() {
    boolean early =
        owner.goal == null && !checkSession.check.allFinishes().isEmpty() && random.nextInt(3) == 0;
    return early ? (int) Math.pow(stepsEach, Math.sqrt(random.nextDouble())) : stepsEach;
  }

  private void restart(Way way) {
    var copies =
        new Supplier<World>() {
          private Supplier<World> original;

          @Override
          public World get() {
            original =
                original != null
                    ? original
                    : checkSession.resume(way.history(), way.origin(), false, matchCache).copies();
            return original.get();
          }
        };
    restartedSteps += way.history().length();
    int left = Math.max(0, way.origin() + stepsEach - way.history().length());
    for (int each = 0; each < RUNS_PER_RESTART && !isOver(); each++) {
      double share = random.nextDouble();
      int steps = (int) (SHORTEST_RESTART * Math.pow((double) left / SHORTEST_RESTART, share));
      restartedSteps += 1 + attempt(copies, way, Strategy.RESTARTS, Math.min(steps, left));
    }
  }

  /** Makes one run, and returns how many steps it took. */
  private int attempt(Supplier<World> start, Way way, Strategy strategy, int steps) {
    World world = null;
    boolean counts = true;
    try {
      world = start.get();
      counts = walk(world, way, scheduler(strategy, steps), way.history().length() + steps);
    } catch (SearchInconclusive searchInconclusive) {
      if (searchInconclusive.steps != null) {
        throw searchInconclusive;
      } else if (searchInconclusive.isForWantOfResources() || checkSession.workerPool.isStopped()) {
        return 0;
      }
      // The search goes on, since another run may show a violation for certain.
      checkSession.unexplained =
          new SearchInconclusive(
              "cannot tell whether the model explains a run: " + searchInconclusive.getMessage(),
              (world == null ? way.history() : world.history()).steps());
    } catch (ViolationFound violationFound) {
      throw counted(
          new Counterexample(
              violationFound.violation, (world == null ? way.history() : world.history()).steps()),
          way);
    } catch (Counterexample found) {
      throw counted(found, way);
    }
    int taken = world == null ? 0 : world.history().length() - way.history().length();
    if (counts
        && world != null
        && checkSession.unexplained == null
        && checkSession.sample.wantsMore()) {
      checkSession.sample.add(world.history().steps());
    }
    if (counts && owner.goal == null && !checkSession.hasRunLastStage) {
      checkSession.hasRunLastStage = true;
    }
    attempts++;
    checkSession.schedules.add(counts ? 1 : 0);
    checkSession.steps.add(taken);
    return taken;
  }

  private Counterexample counted(Counterexample found, Way way) {
    checkSession.schedules.increment();
    checkSession.steps.add(Math.max(0, found.steps.size() - way.history().length()));
    return found;
  }

  private Scheduler scheduler(Strategy strategy, int steps) {
    // A short run from a rare state is there to meet a fault, so its faults come faster.
    int span = strategy == Strategy.RESTARTS ? Math.min(stepsEach, 4 * steps) : stepsEach;
    return switch (strategy) {
      case UNIFORM -> SwarmScheduler.uniform(Weather.mild(bounds, span), random);
      case PCT -> new PctScheduler(Weather.random(bounds, span, random), span, random);
      case SWARM, RESTARTS ->
          SwarmScheduler.swarm(
              Weather.random(bounds, span, random), checkSession.closedSystem.scale(), random);
    };
  }

  /** Returns false if the time ended the run. */
  private boolean walk(World world, Way way, Scheduler scheduler, int end) {
    var steps = new RandomRun(world, scheduler, bounds, random);
    if (way.node() != FaultWindow.NO_NODE) {
      steps.pickOn(way.node());
    } else if (random.nextDouble() < SPARED) {
      steps.spareUntil(world.history().length() + random.nextInt(1 + stepsEach / 3));
    }
    if (hurried && random.nextDouble() < WRITES_INTERRUPTED) {
      steps.interruptWrites();
    }
    if (hurried && random.nextInt(4) > 0) {
      world.testInvariantsEvery(STEPS_PER_TEST);
    }
    StateNovelty stateNovelty = rare.isEmpty() ? null : new StateNovelty(world);
    int lastRestart = way.origin() + stepsEach - Math.min(stepsEach / 4, 4 * SHORTEST_RESTART);
    WatchedThread.takeProbesPassed();
    do {
      if (world.history().length() % STEPS_BETWEEN_TURNS == 0) {
        checkSession.resourceLimits.takeTurn();
        if (checkSession.resourceLimits.isTimeUp()) {
          return false;
        }
      }
      checkSession.coverage.visit(world);
      if (steps.taken() != null) {
        checkSession.coverage.marked(world.lastReaction().marks);
      }
      if (checkSession.coverage.wantsRun()) {
        checkSession.coverage.noteRun(world.history().steps());
      }
      if (stateNovelty != null && world.history().length() < lastRestart) {
        remember(world, steps, stateNovelty, way.origin());
      }
      if (owner.goal != null && UserCallback.holds(owner.goal, world)) {
        met.add(world.history());
        return true;
      }
    } while (world.history().length() < end && steps.step());
    world.requireInvariants();
    world.testInvariantsEvery(hurried ? 4 * STEPS_PER_TEST : 1);
    tryOutage(world);
    LivenessChecker.requireToFinish(checkSession, world, random);
    if (tryOutage(world)) {
      LivenessChecker.requireToFinish(checkSession, world, random);
    }
    if (owner.goal == null && !checkSession.check.finishes().isEmpty()) {
      shakeWhenSettled(world, scheduler);
    }
    return true;
  }

  /** Half the time, one of the check's outages begins here and lasts until its work is done. */
  private boolean tryOutage(World world) {
    List<Condition> promised = checkSession.check.finishesDespite();
    if (owner.goal != null || promised.isEmpty() || random.nextBoolean()) {
      return false;
    }
    LivenessChecker.requireToFinish(
        checkSession, world, promised.get(random.nextInt(promised.size())), random);
    return true;
  }

  /**
   * Spends the crashes that are left on a system at rest. In the midst of a run, other work often
   * brings about a recovery that would never have begun by itself.
   */
  private void shakeWhenSettled(World world, Scheduler scheduler) {
    while (world.crashes() < bounds.most(Limit.CRASHES) && random.nextDouble() < AFTERSHOCK) {
      var shock = new RandomRun(world, scheduler, bounds, random);
      shock.crashNext();
      int left = (int) Math.pow(LONGEST_AFTERSHOCK, random.nextDouble());
      while (left > 0 && shock.step()) {
        left--;
      }
      LivenessChecker.requireToFinish(checkSession, world, random);
    }
  }

  private void remember(World world, RandomRun steps, StateNovelty stateNovelty, int origin) {
    if (steps.taken() == null) {
      if (steps.hasJustCrashed()) {
        stateNovelty.lookAgain();
      }
      return;
    }
    double spent = 2.0 * (world.history().length() - origin) / stepsEach;
    for (Limit budget : BUDGETS) {
      spent += world.spent(budget) / (bounds.most(budget) + 1.0);
    }
    var way = new Way(world.history(), origin, steps.taken().target.address().node());
    long[] kinds = stateNovelty.after(steps.taken());
    for (int each = 0; each < kinds.length; each++) {
      rare.get(each).visit(kinds[each], attempts, way, spent);
    }
    long probes = checkSession.aims ? WatchedThread.takeProbesPassed() : 0;
    if (probes != 0) {
      edited.visit(
          StepFeatures.mix(probes, kinds[StateNovelty.Aspect.CHANGE.ordinal()]),
          attempts,
          way,
          spent);
    }
  }
}
