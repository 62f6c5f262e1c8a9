package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.search.Checker;
import dev.piecewise.checker.search.Rerun;
import dev.piecewise.checker.search.TimeSlicedRunner;
import dev.piecewise.checker.step.WorkerPool;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The time and threads of a diagnosis, or of a part of one. If the options have no time, it is
 * never spent, and each search ends by its own count of steps.
 */
final class DiagnosisBudget implements AutoCloseable {
  private static final Duration ENDLESS = Duration.ofDays(100 * 365);

  private final Options options;
  private final WorkerPool workerPool;
  private final Duration whole;
  private final long endNanos;

  /** When the whole diagnosis ends. */
  private final long lastNanos;

  /** For the traces of searches along the way, which nobody is shown. */
  private final Path scratch;

  DiagnosisBudget(Options options) {
    this(
        options, new WorkerPool(options), options.traces().resolve("scratch-" + UUID.randomUUID()));
  }

  private DiagnosisBudget(Options options, WorkerPool workerPool, Path scratch) {
    this.options = options;
    this.workerPool = workerPool;
    this.scratch = scratch;
    whole = Objects.requireNonNullElse(options.time(), ENDLESS);
    endNanos = System.nanoTime() + whole.toNanos();
    lastNanos = endNanos;
  }

  private DiagnosisBudget(DiagnosisBudget outer, Duration time) {
    options = outer.options;
    workerPool = outer.workerPool;
    whole = time;
    endNanos = System.nanoTime() + time.toNanos();
    lastNanos = outer.lastNanos;
    scratch = outer.scratch;
  }

  /** This budget if the clock bounds it, and otherwise one of this much time from now on. */
  DiagnosisBudget timedOr(Duration time) {
    return isTimed() ? this : new DiagnosisBudget(options.time(time), workerPool, scratch);
  }

  private boolean isTimed() {
    return options.time() != null;
  }

  /** A fraction of this budget's whole time from now on, or what is left if that is less. */
  DiagnosisBudget share(double fraction) {
    return atMost(Duration.ofNanos((long) (fraction * whole.toNanos())));
  }

  DiagnosisBudget atMost(Duration time) {
    return isTimed() ? new DiagnosisBudget(this, Collections.min(List.of(time, left()))) : this;
  }

  /** A fraction of what is left. */
  DiagnosisBudget shareOfRest(double fraction) {
    return atMost(left()).share(fraction);
  }

  boolean isSpent() {
    return System.nanoTime() - endNanos >= 0;
  }

  boolean isWhollySpent() {
    return System.nanoTime() - lastNanos >= 0;
  }

  Duration used() {
    return whole.minus(left());
  }

  private Duration left() {
    return Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
  }

  /** Runs a check until this budget ends, or as declared if it never does. */
  Result run(Check check) {
    return isTimed()
        ? runTogether(List.of(check), 0, false).getFirst()
        : new Checker(check, options.traces(scratch).progress(_ -> {})).runUnconfirmed();
  }

  /** Runs checks until this budget ends. Their traces last only as long as the diagnosis. */
  List<Result> runTogether(List<Check> checks, int otherSeed, boolean keepGoing) {
    Options own = options.seed(options.seed() + otherSeed).traces(scratch).progress(_ -> {});
    List<TimeSlicedRunner.Item> items =
        checks.stream().map(check -> new TimeSlicedRunner.Item(check, own, false, null)).toList();
    return new TimeSlicedRunner(items, options.threads(), left(), keepGoing, () -> {}).run(_ -> {});
  }

  Rerun rerun(Check check) {
    return new Rerun(
        check, options.time(Duration.ofNanos(lastNanos - System.nanoTime())), workerPool);
  }

  /** Gives up on a task that goes on long after this budget is spent. */
  <T> T supervise(Supplier<T> task) {
    return workerPool.supervise(task, () -> {}, this::isSpent);
  }

  /** Runs a task on every thread, each with random numbers of its own. */
  void together(Consumer<SplittableRandom> task) {
    workerPool.together(
        options.threads(),
        thread -> task.accept(new SplittableRandom(1009 * options.seed() + thread)));
  }

  /** Ends the whole diagnosis, so a share must not be closed. */
  @Override
  public void close() {
    workerPool.close();
    for (File file : Objects.requireNonNullElse(scratch.toFile().listFiles(), new File[0])) {
      file.delete();
    }
    scratch.toFile().delete();
  }
}
