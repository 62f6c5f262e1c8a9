package dev.piecewise.checker.oracle;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.oracle.naive.TooBig;
import dev.piecewise.checker.search.Checker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;

/** Runs one trial for each seed, and counts the words with which they say how they ended. */
final class Trials {

  private static final int SEEDS_FOR_EACH_CONFIRMED = 25;
  private static final int THREADS = 4;

  private record Failure(long seed, Throwable cause) {}

  private final Map<String, Integer> counts = new TreeMap<>();
  private final List<Failure> failures = new ArrayList<>();

  /** If trials fail, so does this, with the shortest of their messages. */
  static Trials run(String name, int seeds, LongFunction<String> trial) {
    var trials = new Trials();
    try (var pool = Executors.newFixedThreadPool(THREADS)) {
      for (long next = 0; next < seeds; next++) {
        long seed = next;
        pool.execute(() -> trials.attempt(seed, trial));
      }
    }
    System.out.println(name + ": " + trials.counts);
    trials.failures.sort(
        Comparator.comparing((Failure failure) -> failure.cause().toString().length())
            .thenComparing(Failure::seed));
    if (!trials.failures.isEmpty()) {
      Failure first = trials.failures.getFirst();
      throw new AssertionError(
          "%s: %d of %d trials failed, most briefly seed %d: %s"
              .formatted(name, trials.failures.size(), seeds, first.seed(), first.cause()),
          first.cause());
    }
    return trials;
  }

  /** One second JVM could not keep up with all the trials, so it confirms those of some seeds. */
  static Result run(Check check, Options options, long seed) {
    return seed % SEEDS_FOR_EACH_CONFIRMED == 0
        ? check.run(options)
        : new Checker(check, options).runUnconfirmed();
  }

  int count(String ending) {
    return counts.getOrDefault(ending, 0);
  }

  private void attempt(long seed, LongFunction<String> trial) {
    try {
      ended(trial.apply(seed));
    } catch (TooBig _) {
      ended("too big");
    } catch (RuntimeException | Error e) {
      failed(new Failure(seed, e));
    }
  }

  private synchronized void ended(String ending) {
    counts.merge(ending, 1, Integer::sum);
  }

  private synchronized void failed(Failure failure) {
    failures.add(failure);
  }
}
