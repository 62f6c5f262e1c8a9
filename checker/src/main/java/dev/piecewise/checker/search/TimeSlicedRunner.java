package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.step.CpuScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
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

  /** How many exhaustive searches may be at their memory limit together. */
  private static final int LARGE_SEARCHES = 4;

  /** A check, and how to run it. Its threads, time and memory are those of the whole agenda. */
  public record Item(Check check, Options options, boolean reported) {
    /** One whose result is reported, and so must be confirmed in a second JVM. */
    public Item(Check check, Options options) {
      this(check, options, true);
    }
  }

  private final List<Item> items;
  private final Duration time;
  private final CpuScheduler cpuScheduler;
  private final Runnable onViolation;
  private final long startNanos = System.nanoTime();
  private final int deep;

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

  /** Tells of each result as it comes, one at a time, and returns them in the items' order. */
  public List<Result> run(Consumer<Result> listener) {
    var results = new ArrayList<CompletableFuture<Result>>();
    try (var supervisors = Executors.newCachedThreadPool()) {
      for (Item item : items) {
        results.add(CompletableFuture.supplyAsync(() -> run(item, listener), supervisors));
      }
    }
    try {
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException wrapper) {
      throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
    }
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

  private Result run(Item item, Consumer<Result> listener) {
    boolean samples = item.check.search().samples();
    Options all = item.options;
    // A search is quickest for its cores on one thread, so it has only enough to keep them busy.
    int threads = Math.ceilDiv(all.threads() * (samples ? 2 : 1), samples ? deep : items.size());
    Options own =
        all.threads(Math.min(threads, all.threads()))
            .time(timeLeft())
            .memoryBytes(
                all.memoryBytes() / (samples ? deep : Math.min(LARGE_SEARCHES, items.size())));
    CpuScheduler.Share share = cpuScheduler.new Share(weightOf(item.check.search()));
    try {
      var checker = new Checker(item.check, own, share, onViolation);
      Result result = item.reported ? checker.run() : checker.runUnconfirmed();
      synchronized (this) {
        listener.accept(result);
      }
      return result;
    } catch (RuntimeException | Error failure) {
      cpuScheduler.stop();
      throw failure;
    }
  }
}
