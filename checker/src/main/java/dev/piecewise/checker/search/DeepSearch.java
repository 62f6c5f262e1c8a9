package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.world.History;
import dev.piecewise.checker.world.World;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Many random runs, on all threads. Runs are dealt out in campaigns of one strategy, each with a
 * seed of its own, so the runs that are made do not depend on the number of threads.
 */
final class DeepSearch {
  /** Auditing a run for determinism makes it many times slower. */
  private static final int AUDIT_ONE_IN = 256;

  private static final int LEAST_CAMPAIGNS = 64;
  private static final int LONGEST_CAMPAIGN = 4096;

  private final Session session;
  private final Search.Deep search;
  private final List<History> starts;
  private final Condition goal;
  private final int wanted;
  private final Queue<History> found = new ConcurrentLinkedQueue<>();
  private final LongAdder cutShort = new LongAdder();
  private volatile String whyCutShort;

  /**
   * A search from some starts.
   *
   * @param goal null, or a condition that ends a run, and the search once {@code wanted} runs met
   *     it
   */
  DeepSearch(
      Session session, Search.Deep search, List<History> starts, Condition goal, int wanted) {
    this.session = session;
    this.search = search;
    this.starts = starts;
    this.goal = goal;
    this.wanted = wanted;
  }

  /** The runs that met the goal. */
  List<History> found() {
    return found.stream().limit(wanted).toList();
  }

  /** Says how many runs the model could not follow to their end, or nothing. */
  String caveat() {
    return cutShort.sum() == 0 ? "" : "; " + cutShort.sum() + " ended early, as " + whyCutShort;
  }

  void run() {
    boolean timed = session.allowance.isTimed() && goal == null && session.check.search().samples();
    long runs = timed ? Long.MAX_VALUE : search.runs();
    int each = Math.clamp(search.runs() / LEAST_CAMPAIGNS, 1, LONGEST_CAMPAIGN);
    var nextCampaign = new AtomicLong();
    session.crew.together(
        session.options.threads(),
        _ -> {
          for (long campaign;
              !isOver() && (campaign = nextCampaign.getAndIncrement()) * each < runs; ) {
            campaign(campaign, campaign * each, Math.min(runs, (campaign + 1) * each));
          }
        });
    if (session.schedules.sum() == 0) {
      throw new GaveUp("ran out of time");
    } else if (10 * cutShort.sum() > session.schedules.sum()) {
      throw new GaveUp(cutShort.sum() + " runs ended early, as " + whyCutShort);
    }
  }

  private boolean isOver() {
    session.allowance.takeTurn();
    return session.crew.isStopped()
        || session.allowance.isTimeUp()
        || (goal != null && found.size() >= wanted);
  }

  private void campaign(long number, long firstRun, long endRun) {
    var random =
        new SplittableRandom(
            Features.mix(Features.mix(session.options.seed(), starts.getFirst().length()), number));
    Search.Strategy strategy = search.strategies().get((int) (number % search.strategies().size()));
    RareStates rare = strategy == Search.Strategy.RESTARTS ? new RareStates() : null;
    for (long run = firstRun; run < endRun && !isOver(); run++) {
      session.limitAcceptor();
      History start = starts.get(random.nextInt(starts.size()));
      RareStates.Way way =
          Objects.requireNonNullElse(
              rare == null ? null : rare.beginRun(random),
              new RareStates.Way(start, start.length()));
      World world = null;
      try {
        world = session.resume(way.history(), way.origin(), run % AUDIT_ONE_IN == 0);
        run(world, way, scheduler(strategy, random), rare, random);
      } catch (GaveUp gaveUp) {
        if (gaveUp.steps != null) {
          throw gaveUp;
        } else if (session.allowance.isTimeUp()) {
          return;
        }
        whyCutShort = gaveUp.getMessage();
        cutShort.increment();
      } catch (Found thrownByPredicate) {
        throw new Counterexample(thrownByPredicate.violation, world.history().steps());
      }
      session.schedules.increment();
      session.steps.add(world == null ? 0 : world.history().length() - way.history().length());
    }
  }

  private Scheduler scheduler(Search.Strategy strategy, SplittableRandom random) {
    double crashChance =
        Math.min(search.bounds().most(Bounds.Limit.CRASHES), 1 + search.stepsEach() / 20.0)
            / search.stepsEach();
    return switch (strategy) {
      case UNIFORM -> Weighted.uniform(crashChance, random);
      case PCT -> new Priorities(crashChance, search.stepsEach(), random);
      case SWARM, RESTARTS -> Weighted.swarm(crashChance, random);
    };
  }

  /** Faults must sometimes stop early, since a later one may free a run that was stuck. */
  private int lengthOfRun(SplittableRandom random) {
    boolean early = goal == null && !session.check.finishes().isEmpty() && random.nextInt(3) == 0;
    return early
        ? (int) Math.pow(search.stepsEach(), Math.sqrt(random.nextDouble()))
        : search.stepsEach();
  }

  private void run(
      World world,
      RareStates.Way way,
      Scheduler scheduler,
      RareStates rare,
      SplittableRandom random) {
    var run = new RandomRun(world, scheduler, search.bounds(), random);
    int end = way.origin() + lengthOfRun(random);
    do {
      session.coverage.visit(world);
      if (run.taken() != null) {
        session.coverage.marked(world.lastReaction().marks);
        if (rare != null && world.history().length() < end - search.stepsEach() / 4) {
          rare.visit(world, run.taken(), way.origin());
        }
      }
      if (goal != null && goal.holds(world)) {
        found.add(world.history());
        return;
      }
    } while (world.history().length() < end && run.step());
    for (Condition done :
        CalmWalk.unfinished(world, session.check.finishes(), CalmWalk.MOST_STEPS, random)) {
      Stuck.requireWayOut(world, done, Stuck.MOST_STATES);
    }
  }
}
