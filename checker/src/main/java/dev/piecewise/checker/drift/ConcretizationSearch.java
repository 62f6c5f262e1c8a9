package dev.piecewise.checker.drift;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.refine.MatchCache;
import dev.piecewise.checker.search.Rerun;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.world.World;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Searches for a way to take one real piece along the run that its model took. */
final class ConcretizationSearch {
  /** Steering gives up after this many steps in which no attempt got further. */
  private static final long STEPS_WITHOUT_GAIN = 4_000_000;

  /** With fewer than this, it has too little to say against a model. */
  private static final long STEPS_TO_BE_HEARD = STEPS_WITHOUT_GAIN / 10;

  /** A thread forgets its places after this many attempts in vain, in case all are doomed. */
  private static final int ATTEMPTS_BEFORE_A_FRESH_START = 1_500;

  /** What a new world costs, so that the attempts on a tiny system are not millions. */
  private static final long STEPS_TO_BEGIN = 50;

  private static final int FREE_RUNS = 20_000;
  private static final int FREE_STEPS_EACH = 600;
  private static final int CALM_STEPS = 2_000;
  private static final int MOST_STATES_WHEN_STUCK = 5_000;

  /** How it ended. */
  sealed interface Outcome {}

  /** Real code breaks a promise. */
  record Broke(Counterexample found, boolean steered) implements Outcome {}

  /** It followed every cue, but the promise cannot be tested without the model. */
  record Followed(List<Step> steps) implements Outcome {}

  /**
   * No attempt got past a cue.
   *
   * @param thorough whether enough was tried to hold that against the model
   */
  record Lost(int cursor, long attempts, boolean thorough) implements Outcome {}

  private final ConcretizedCheck.Change change;
  private final AbstractTrace abstractTrace;
  private final Violation violation;
  private final boolean untestable;
  private final Rerun rerun;
  private final DiagnosisBudget diagnosisBudget;
  private final DiagnosisBudget forSteering;
  private final AtomicLong stepsWithoutGain = new AtomicLong();
  private final AtomicLong attempts = new AtomicLong();
  private final AtomicInteger furthest = new AtomicInteger();
  private volatile Broke broke;
  private volatile Followed followed;

  /**
   * @param recurred whether the violation ends the run that the script was made from
   */
  ConcretizationSearch(
      ConcretizedCheck.Change change,
      AbstractTrace abstractTrace,
      Violation violation,
      boolean recurred,
      Rerun rerun,
      DiagnosisBudget diagnosisBudget) {
    this.change = change;
    this.abstractTrace = abstractTrace;
    this.violation = violation;
    this.rerun = rerun;
    this.diagnosisBudget = diagnosisBudget;
    forSteering = diagnosisBudget.share(0.7);
    untestable =
        switch (violation.kind()) {
          case PROGRESS -> false;
          case ASSERTION, EXCEPTION -> !recurred || abstractTrace.endsInModel();
          default -> !recurred;
        };
  }

  Outcome run() {
    diagnosisBudget.together(this::steer);
    if (broke == null && followed == null && change.direct()) {
      searchFreely();
    }
    return broke != null
        ? broke
        : followed != null ? followed : new Lost(furthest.get(), attempts.get(), isHeard());
  }

  /**
   * A shortened trace is often an extreme one. Real code that cannot follow it may still get to the
   * same end by a longer way, which the ordinary search finds sooner than steering does.
   */
  private void searchFreely() {
    Bounds bounds = change.after().original().search().bounds();
    for (Limit limit : List.of(Limit.TIMERS, Limit.MISHAPS, Limit.IN_FLIGHT, Limit.QUEUED)) {
      bounds = bounds.with(limit, Bounds.UNLIMITED);
    }
    Check check = change.after().safety().search(Search.deep(bounds, FREE_RUNS, FREE_STEPS_EACH));
    Result result = diagnosisBudget.atMost(diagnosisBudget.used().dividedBy(2)).run(check);
    if (result.violation().filter(this::counts).isPresent() && result.trace().isPresent()) {
      broke = new Broke(rerun.runOf(result), false);
    }
  }

  /** Once the script has been followed, it looks a little longer for harm that can be shown. */
  private boolean isOver() {
    return broke != null
        || (isHeard() ? forSteering.isSpent() : diagnosisBudget.isWhollySpent())
        || stepsWithoutGain.get() > (followed == null ? STEPS_WITHOUT_GAIN : STEPS_TO_BE_HEARD / 4);
  }

  /** On a slow machine it takes more than its share of the time, rather than say nothing. */
  private boolean isHeard() {
    return !change.direct() || followed != null || stepsWithoutGain.get() >= STEPS_TO_BE_HEARD;
  }

  private void steer(SplittableRandom random) {
    var matchCache = new MatchCache();
    while (!isOver()) {
      var prefixCache = new PrefixCache(random);
      for (int inVain = 0; inVain < ATTEMPTS_BEFORE_A_FRESH_START && !isOver(); inVain++) {
        int before = prefixCache.furthest();
        attempt(prefixCache, matchCache, random);
        inVain = prefixCache.furthest() > before ? 0 : inVain;
        if (furthest.getAndAccumulate(prefixCache.furthest(), Math::max) < prefixCache.furthest()) {
          stepsWithoutGain.set(0);
        }
      }
    }
  }

  private void attempt(PrefixCache prefixCache, MatchCache matchCache, SplittableRandom random) {
    var concretizationPolicy = new ConcretizationPolicy(random);
    PrefixCache.Place start = prefixCache.pick(concretizationPolicy.loose);
    World world = null;
    try {
      world = rerun.resume(start.history(), matchCache);
      var concretizationAttempt =
          new ConcretizationAttempt(world, abstractTrace, change, concretizationPolicy, random);
      boolean exact = concretizationAttempt.follow(start, prefixCache);
      if (exact) {
        judge(world, concretizationAttempt);
      }
      if (exact || concretizationPolicy.loose) {
        concretizationAttempt.wander(concretizationPolicy.patience / 4, false);
        concretizationAttempt.wander(concretizationPolicy.patience / 4, true);
      }
    } catch (Counterexample found) {
      if (counts(found.violation)) {
        broke = new Broke(found, true);
      }
    } catch (SearchInconclusive | ViolationFound _) {
      // The judge of a refinement could not follow, or a predicate threw. Others may fare better.
    }
    attempts.incrementAndGet();
    stepsWithoutGain.addAndGet(STEPS_TO_BEGIN + (world == null ? 0 : world.history().length()));
  }

  /** Every cue has been followed, and nothing has gone wrong yet. */
  private void judge(World world, ConcretizationAttempt concretizationAttempt) {
    ConcretizedCheck concretizedCheck = change.after();
    var run = new Followed(world.history().steps());
    // A portrait shows what a model holds, which need not include what it has only been asked.
    List<Class<?>> unseen =
        abstractTrace.endsInRequest() ? concretizedCheck.gone() : concretizedCheck.unseen();
    if (untestable || isBlind(concretizedCheck.original().invariants(), world, unseen)) {
      followed = run;
    } else if (violation.kind() == Violation.Kind.PROGRESS && followed == null) {
      Condition done = named(world.wiring().check.finishes()).findFirst().orElseThrow();
      if (!concretizationAttempt.finishes(done, CALM_STEPS)
          || isBlind(concretizedCheck.original().finishes(), world, concretizedCheck.gone())) {
        followed = run;
        World again = rerun.newWorld();
        run.steps.forEach(again::take);
        rerun.requireWayOut(again, done, MOST_STATES_WHEN_STUCK);
      }
    }
  }

  private boolean isBlind(List<Condition> conditions, World world, List<Class<?>> models) {
    return named(conditions).anyMatch(each -> AbstractedView.test(each, world, models).isEmpty());
  }

  private Stream<Condition> named(List<Condition> conditions) {
    return conditions.stream().filter(each -> each.name().equals(violation.promise()));
  }

  /**
   * Without the check's own model, any broken promise is reason not to blame that model. Beneath it
   * only the same one counts, as the check's faults may be more than is survived there.
   */
  private boolean counts(Violation found) {
    return isSame(found, violation)
        || (change.direct()
            && found.kind() != Violation.Kind.COMPOSITION
            && !found.blames().equals("the check"));
  }

  static boolean isSame(Violation one, Violation other) {
    return one.kind() == other.kind()
        && (one.kind() == Violation.Kind.REFINEMENT || one.promise().equals(other.promise()));
  }
}
