package dev.piecewise.checker.secondjvm;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.agent.StaticInitializers;
import dev.piecewise.checker.secondjvm.ReplayQueue.Job;
import dev.piecewise.checker.secondjvm.ReplayRequest.Reply;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import java.io.IOException;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Has the result of one check confirmed in the second JVM. Its supervisor's thread uses it. */
public final class ReplayConfirmation implements AutoCloseable {
  /** How long after a check's time its replays may end. A whole run may take 15 s too long. */
  private static final Duration GRACE = Duration.ofSeconds(12);

  /** A step that is quick here may first have to load its classes there. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(10);

  private final Check check;
  private final Options options;
  private final Class<?> main;
  private final long startNanos = System.nanoTime();
  private final Class<? extends Suite> suite;
  private final Set<URLClassLoader> loaders;

  /** Null unless every pass is confirmed. */
  private final Job preparation;

  /** Null if every pass is confirmed. */
  private final BooleanSupplier chooses;

  private boolean isChosen;

  /** Null if the suite finds the check, or it cannot be copied. */
  private ObjectTransfer.Packed copy;

  /** Null unless it cannot be copied. */
  private String obstacle;

  private Job sample;
  private boolean sawMore;

  /**
   * Copies the check before a search can change what it holds, and has the JVM get ready meanwhile.
   *
   * @param main calls {@link ReplayServer#serve}
   * @param chooses null, or is asked whether a pass of this check is among the few to be confirmed.
   *     The JVM then gets nothing to do until it says so, or there is a violation
   */
  public ReplayConfirmation(Check check, Options options, Class<?> main, BooleanSupplier chooses) {
    this.chooses = chooses;
    this.check = check;
    this.options = options;
    this.main = main;
    Optional<Class<? extends Suite>> listing =
        Optional.<Class<? extends Suite>>ofNullable(options.suite()).filter(this::canBeMade);
    suite = listing.or(() -> check.builder().filter(this::canBeMade)).orElse(null);
    var used = new LinkedHashSet<ClassLoader>();
    used.add(main.getClassLoader());
    used.add(suite == null ? null : suite.getClassLoader());
    if (listing.isEmpty()) {
      try {
        copy = ObjectTransfer.pack(check.declaration(), used);
      } catch (IOException e) {
        obstacle = e.getMessage();
      }
    }
    loaders = ReplayProcess.beyondTheClassPath(used);
    isChosen = chooses == null;
    preparation = isChosen ? submit(List.of(), null) : null;
  }

  private boolean wantsSample() {
    if (sample != null || obstacle != null) {
      return false;
    }
    isChosen = isChosen || chooses.getAsBoolean();
    return isChosen;
  }

  private boolean canBeMade(Class<? extends Suite> type) {
    return ReplayServer.constructorOf(type).isPresent();
  }

  /**
   * Called now and then during a search. Against the clock the sample is replayed in the second
   * half of the time, so that it neither delays an early find nor is left until the time is up.
   *
   * @param runs gives some runs that the search has made
   */
  public void poll(Supplier<List<Trace>> runs) {
    if (preparation != null) {
      preparation.reply().getNow(Optional.empty()).ifPresent(this::requireNoRefusal);
    }
    if (options.time() != null
        && elapsed().compareTo(options.time().dividedBy(2)) > 0
        && wantsSample()) {
      List<Trace> traces = runs.get();
      sample = traces.isEmpty() ? null : submit(traces, null);
    }
  }

  /** Hands in the sample of a search that has passed, unless that has been done. */
  public void finish(Supplier<List<Trace>> runs) {
    if (wantsSample()) {
      sample = submit(runs.get(), null);
    }
  }

  /** The time that is left for replays, or null if there is no limit. */
  public Duration timeLeft() {
    return options.time() == null ? null : options.time().plus(GRACE).minus(elapsed());
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /**
   * The result if the second JVM agrees, and otherwise one that is inconclusive.
   *
   * @throws CompositionError if the code of the check's suite is not deterministic
   */
  public Result confirm(Result result) {
    if (result.verdict() == Verdict.INCONCLUSIVE) {
      return result;
    } else if (obstacle != null) {
      return result.doubted(
          "it cannot be replayed in another JVM, since it holds %s. Run it with its suite"
              .formatted(obstacle));
    } else if (!isChosen && result.violation().isEmpty()) {
      return result;
    }
    Job job =
        result
            .violation()
            .map(it -> submit(List.of(TraceFile.read(result.trace().orElseThrow())), it))
            .orElse(sample);
    Reply reply = job.reply().join().orElse(null);
    if (reply == null) {
      return result.doubted(ResourceLimits.OUT_OF_TIME + " before a replay in another JVM");
    }
    requireNoRefusal(reply);
    sawMore = StaticInitializers.adopt(reply.taints());
    return reply.difference() == null
        ? result
        : result.doubted(
            SearchInconclusive.unrepeatable("in another JVM, " + reply.difference()).getMessage());
  }

  /**
   * Whether the second JVM has told of a spoiled initializer that ran here before the agent could
   * see it. A new search would notice the uses of what it stored.
   */
  public boolean sawMore() {
    return sawMore;
  }

  /** Withdraws a sample that has not begun. */
  @Override
  public void close() {
    if (sample != null) {
      ReplayQueue.of(main, sample).withdraw(sample);
    }
  }

  private void requireNoRefusal(Reply reply) {
    if (reply.refusal() != null) {
      throw new CompositionError(
          "The code of %s is not deterministic: %s", suite.getSimpleName(), reply.refusal());
    }
  }

  /** Takes the violation that the traces end in, or null. */
  private Job submit(List<Trace> traces, Violation violation) {
    boolean hangs = violation != null && violation.kind() == Violation.Kind.HANG;
    Duration patience =
        hangs ? options.patience() : Collections.max(List.of(options.patience(), LEAST_PATIENCE));
    var job =
        new Job(
            new ReplayRequest(
                suite == null ? null : suite.getName(),
                check.name(),
                traces.isEmpty() ? null : copy,
                traces,
                patience),
            loaders,
            hangs || (violation != null && violation.fillsTheHeap()),
            new CompletableFuture<>());
    ReplayQueue.of(main, job).submit(job, violation != null, timeLeft());
    return job;
  }
}
