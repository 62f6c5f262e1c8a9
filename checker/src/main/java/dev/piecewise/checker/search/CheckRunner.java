package dev.piecewise.checker.search;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.step.CpuScheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs checks as they were declared, a few at a time. One alone leaves cores idle, while it finds
 * its starts, expands a narrow level or waits for its slowest run. No verdict depends on the
 * others.
 */
public final class CheckRunner {
  private static final int SIDE_BY_SIDE = 4;

  private CheckRunner() {}

  /** Tells of the results in the items' order, and returns them. */
  public static List<Result> run(
      List<TimeSlicedRunner.Item> items, int threads, Consumer<Result> listener) {
    return run(items, threads, listener, _ -> null, () -> {});
  }

  /** The same, where a check may be searched only for some goals. */
  static List<Result> run(
      List<TimeSlicedRunner.Item> items,
      int threads,
      Consumer<Result> listener,
      Function<TimeSlicedRunner.Item, GoalSearch> goalSearchOf,
      Runnable onViolation) {
    // A lengthy check may need all the memory.
    boolean alone = threads == 1 || items.stream().anyMatch(item -> item.check().isLengthy());
    int abreast = alone ? 1 : Math.clamp(items.size(), 1, SIDE_BY_SIDE);
    var cpuScheduler = new CpuScheduler(threads);
    try (var supervisors = Executors.newFixedThreadPool(abreast)) {
      List<CompletableFuture<Result>> results =
          items.stream()
              .map(
                  item ->
                      checker(item, abreast, cpuScheduler, goalSearchOf.apply(item), onViolation))
              .map(checker -> CompletableFuture.supplyAsync(checker::run, supervisors))
              .toList();
      try {
        results.forEach(result -> listener.accept(result.join()));
      } catch (CompletionException wrapper) {
        cpuScheduler.stop();
        throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
      }
      return results.stream().map(CompletableFuture::join).toList();
    }
  }

  private static Checker checker(
      TimeSlicedRunner.Item item,
      int abreast,
      CpuScheduler cpuScheduler,
      GoalSearch goalSearch,
      Runnable onViolation) {
    Options own = item.options().memoryBytes(item.options().memoryBytes() / abreast);
    var checker =
        new Checker(
            item.check(), own, abreast == 1 ? null : cpuScheduler.new Share(1), onViolation);
    checker.goalFolder = item.goals();
    checker.confirmsPass = goalSearch == null ? null : () -> false;
    checker.goalSearch = goalSearch;
    return checker;
  }
}
