package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.aim.Aim;
import dev.piecewise.checker.aim.Probes;
import dev.piecewise.checker.step.CpuScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs many checks in one span of time. Nobody knows which of them would find a bug, so all run at
 * once and take {@link CpuScheduler}: a bug that costs its check a second is found in the first
 * second of every check. Time that exhaustive searches leave over goes to the deep ones.
 */
public final class TimeSlicedRunner {
  /** A state costs an exhaustive search less than a step costs a deep one, but tells less. */
  private static final double EXHAUSTIVE_WEIGHT = 0.3;

  private static final double USUAL_STEPS = 400;
  private static final double HEAVIEST = 3;

  private static final long AIM_PERIOD_MILLIS = 100;

  /** The share of the time after which, where all may pass, lost goals are looked for. */
  private static final double GOALS_AFTER = 0.25;

  /** To confirm each of 300 passes took one thread longer than a minute's search. */
  private static final int FEW_PASSES = 4;

  /** How many exhaustive searches may be at their memory limit together. */
  private static final int LARGE_SEARCHES = 4;

  /**
   * A check, and how to run it. Its threads, time and memory are those of the whole agenda.
   *
   * @param goals null, or the folder that keeps runs to goals from one search to the next
   */
  public record Item(Check check, Options options, boolean reported, Path goals) {
    /** One whose result is reported, and so must be confirmed in a second JVM. */
    public Item(Check check, Options options) {
      this(check, options, true, null);
    }
  }

  /** Says how long partial samples may go on to seek the goals that no run is known to reach. */
  public interface Overtime {
    /**
     * @param results those of all checks, as they stand if the goals are found
     * @param seeking the names of the checks that have such goals
     */
    Duration grant(List<Result> results, List<String> seeking);
  }

  private final List<Item> items;
  private final Duration time;
  private final int threads;
  private final CpuScheduler cpuScheduler;
  private final Runnable onViolation;
  private final long startNanos = System.nanoTime();
  private final int deep;

  /** Null unless probes are counted. */
  private Probes probes;

  private Checker.Policy policy = Checker.Policy.PLAIN;

  /** Null if every pass is confirmed in a second JVM. Else how many have been chosen for that. */
  private AtomicInteger chosen;

  private boolean owesShares;

  /** Null unless samples may be partial. */
  private Overtime overtime;

  /** The partial samples that have no verdict yet, and the goals that they lack. */
  private final IdentityHashMap<Item, List<String>> unreached = new IdentityHashMap<>();

  /**
   * Starts the clock.
   *
   * @param keepGoing whether the other checks go on once one is violated
   * @param alarm runs as soon as one is, before its trace is shortened
   */
  public TimeSlicedRunner(
      List<Item> items, int threads, Duration time, boolean keepGoing, Runnable alarm) {
    this.items = items;
    this.time = time;
    this.threads = threads;
    cpuScheduler = new CpuScheduler(threads);
    onViolation =
        () -> {
          alarm.run();
          if (!keepGoing) {
            cpuScheduler.stop();
          }
        };
    deep = (int) items.stream().filter(item -> item.check.search().samples()).count();
  }

  /** Counts the probes that each check passes. */
  public void count(Probes installed) {
    probes = installed;
  }

  /**
   * Lets a check that the clock ends before its goals be a sample, which says so. It passes only if
   * each of those is reached by a kept run, or in overtime.
   */
  public void allowPartialSamples(Overtime granted) {
    overtime = granted;
    policy = new Checker.Policy(true, policy.aims(), policy.goalsAfter());
  }

  /** Has a second JVM confirm every violation, but only a few passes. */
  public void confirmFewPasses() {
    chosen = new AtomicInteger();
  }

  /** All but the first must have passed the probes, if it aims at some. */
  private boolean choose(Item item) {
    int most = !policy.aims() || probes.isReachedBy(item.check.name()) ? FEW_PASSES : 1;
    return chosen.getAndUpdate(count -> count < most ? count + 1 : count) < most;
  }

  /**
   * Gives most of the time to the checks, and to the runs, that pass some probes.
   *
   * @param allMayPass whether, after a first part of the time, a check that cannot pass as it
   *     stands goes first
   */
  public void aimAt(Probes edited, boolean allMayPass) {
    owesShares = allMayPass;
    count(edited);
    policy =
        new Checker.Policy(
            policy.allowsPartial(), true, allMayPass ? GOALS_AFTER : policy.goalsAfter());
  }

  /** Tells of each result as it comes, one at a time, and returns them in the items' order. */
  public List<Result> run(Consumer<Result> listener) {
    var results = new ArrayList<CompletableFuture<Result>>();
    List<CpuScheduler.Share> shares = items.stream().map(this::shareOf).toList();
    try (var aiming = Executors.newSingleThreadScheduledExecutor();
        var supervisors = Executors.newCachedThreadPool()) {
      if (policy.aims()) {
        keepAiming(shares, aiming);
      }
      for (Item item : items) {
        CpuScheduler.Share share = shares.get(results.size());
        results.add(CompletableFuture.supplyAsync(() -> run(item, share, listener), supervisors));
      }
    }
    try {
      List<Result> inTime = results.stream().map(CompletableFuture::join).toList();
      return unreached.isEmpty() ? inTime : afterOvertime(inTime, listener);
    } catch (CompletionException wrapper) {
      throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
    }
  }

  private List<Result> afterOvertime(List<Result> inTime, Consumer<Result> listener) {
    List<Item> seeking = items.stream().filter(unreached::containsKey).toList();
    Duration most = overtime.grant(inTime, seeking.stream().map(it -> it.check.name()).toList());
    Iterator<Result> sought = most.isPositive() ? seek(seeking, most).iterator() : null;
    var results = new ArrayList<>(inTime);
    for (int index = 0; index < items.size(); index++) {
      List<String> goals = unreached.get(items.get(index));
      if (goals != null) {
        Result sample = inTime.get(index);
        Result late = sought == null ? sample.doubted(GoalSearch.unknown(goals)) : sought.next();
        results.set(index, late.verdict().passed() ? sample : late);
        listener.accept(results.get(index));
      }
    }
    return results;
  }

  private List<Result> seek(List<Item> seeking, Duration most) {
    long endNanos = System.nanoTime() + most.toNanos();
    BooleanSupplier isTimeUp = () -> System.nanoTime() - endNanos > 0 || cpuScheduler.isStopped();
    return CheckRunner.run(
        seeking, threads, _ -> {}, it -> new GoalSearch(unreached.get(it), isTimeUp), onViolation);
  }

  private CpuScheduler.Share shareOf(Item item) {
    CpuScheduler.Share share = cpuScheduler.new Share(weightOf(item.check.search()));
    if (probes != null) {
      share.countProbesIn(probes.hitsOf(item.check.name()));
    }
    return share;
  }

  private void keepAiming(List<CpuScheduler.Share> shares, ScheduledExecutorService aiming) {
    var aim = new Aim(probes);
    for (int index = 0; index < items.size(); index++) {
      aim.add(items.get(index).check.name(), items.get(index).options.suite(), shares.get(index));
    }
    aim.update(0);
    double evenSeconds = owesShares ? time.toMillis() / 1e3 * threads / items.size() : 0;
    Runnable update =
        () ->
            aim.update(
                (double) timeLeft().toNanos() < (1 - GOALS_AFTER) * (double) time.toNanos()
                    ? evenSeconds
                    : 0);
    var _ = aiming.scheduleWithFixedDelay(update, 0, AIM_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  private Duration timeLeft() {
    return time.minusNanos(System.nanoTime() - startNanos);
  }

  /** With equal shares, a check whose runs are long would make only a handful. */
  private static double weightOf(Search search) {
    return switch (search) {
      case Search.Exhaustive _ -> EXHAUSTIVE_WEIGHT;
      case Search.Staged staged -> weightOf(staged.then());
      case Search.Deep deep -> Math.clamp(Math.sqrt(deep.stepsEach() / USUAL_STEPS), 1, HEAVIEST);
    };
  }

  private Result run(Item item, CpuScheduler.Share share, Consumer<Result> listener) {
    boolean samples = item.check.search().samples();
    Options all = item.options;
    // A search is quickest for its cores on one thread, so it has only enough to keep them busy.
    int wanted = Math.ceilDiv(all.threads() * (samples ? 2 : 1), samples ? deep : items.size());
    Options own =
        all.threads(Math.min(wanted, all.threads()))
            .time(timeLeft())
            .memoryBytes(
                all.memoryBytes() / (samples ? deep : Math.min(LARGE_SEARCHES, items.size())));
    try {
      var checker = new Checker(item.check, own, share, onViolation);
      checker.policy = policy;
      checker.goalFolder = item.goals;
      checker.confirmsPass = chosen == null ? null : () -> choose(item);
      Result result = item.reported ? checker.run() : checker.runUnconfirmed();
      synchronized (this) {
        if (result.isPartial() && !checker.unreachedGoals().isEmpty()) {
          unreached.put(item, checker.unreachedGoals());
        } else {
          listener.accept(result);
        }
      }
      return result;
    } catch (RuntimeException | Error failure) {
      cpuScheduler.stop();
      throw failure;
    }
  }
}
