package dev.piecewise.checker;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * How to run a check, as opposed to what it checks.
 *
 * @param time null to finish the search as declared; otherwise an exhaustive search gives up after
 *     this long, and a deep search goes on for this long. That gives a verdict in a known time; the
 *     gain for one check was not measured. It is off since what is covered then depends on the
 *     machine. Set it for a quick answer or a long hunt, and not in a test. See journal/search.md
 * @param memoryBytes what stored states may take before the search gives up
 * @param patience how long one handler may run before it is said never to return
 * @param suite the suite that can find the check again for a replay, or null
 * @param progress is told how far the search is: once a second, and after each exhaustive pass
 */
public record Options(
    int threads,
    long seed,
    Duration time,
    long memoryBytes,
    boolean reductions,
    Duration patience,
    Path traces,
    Class<? extends Suite> suite,
    Consumer<String> progress) {

  public Options {
    if (threads < 1) {
      throw new IllegalArgumentException("a search needs at least one thread");
    }
  }

  public static Options standard() {
    Runtime runtime = Runtime.getRuntime();
    return new Options(
        runtime.availableProcessors(),
        1,
        null,
        runtime.maxMemory() / 10 * 6,
        true,
        Duration.ofSeconds(10),
        Path.of(".piecewise", "traces"),
        null,
        _ -> {});
  }

  public Options threads(int threads) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options seed(long seed) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options time(Duration time) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options memoryBytes(long memoryBytes) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options reductions(boolean reductions) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options patience(Duration patience) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options traces(Path traces) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options suite(Class<? extends Suite> suite) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }

  public Options progress(Consumer<String> progress) {
    return new Options(
        threads, seed, time, memoryBytes, reductions, patience, traces, suite, progress);
  }
}
