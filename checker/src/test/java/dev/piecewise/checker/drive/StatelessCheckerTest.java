package dev.piecewise.checker.drive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Require;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StatelessCheckerTest {
  private static final Options OPTIONS =
      Options.standard().threads(2).traces(Path.of("target", "traces"));
  private static final Bounds NO_FAULTS = Bounds.standard();

  /** Node 0 sends numbers to node 1, whose list of them is its disk. */
  private static final class Post implements Driver {
    final List<Object> received = new ArrayList<>();
    final int letters;

    Post(int letters) {
      this.letters = letters;
    }

    @Override
    public Node start(Host host) {
      for (int letter = 0; host.node() == 0 && letter < letters; letter++) {
        host.send(1, letter);
      }
      return (_, message) -> received.add(message);
    }
  }

  private static Check check(int nodes, Function<Run, Driver> driver) {
    return Check.named("library").drives(new Library("toy", nodes, driver));
  }

  private static Check posting(int letters) {
    return check(2, _ -> new Post(letters));
  }

  /** One node, which does something when it starts. */
  private static Check alone(BiConsumer<Run, Host> start) {
    return check(
        1,
        run ->
            host -> {
              start.accept(run, host);
              return (_, _) -> {};
            });
  }

  private static Check neverReceiving(Check check, Object... letters) {
    return check.invariant("no", view -> !view.only(Post.class).received.equals(List.of(letters)));
  }

  private static Result violated(Check check, Kind kind) {
    Result result = check.run(OPTIONS);
    assertThat(result.violation().map(it -> it.kind())).as(result.report()).contains(kind);
    Replay replay = check.replay(result.trace().orElseThrow(), OPTIONS);
    assertThat(replay.outcome()).as(replay.report()).isEqualTo(Replay.Outcome.RECURRED);
    return result;
  }

  private static List<String> stepsOf(Result result) {
    return TraceFile.read(result.trace().orElseThrow()).entries().stream()
        .map(Trace.Entry::input)
        .toList();
  }

  @Test
  void anExhaustiveSearchMakesEveryOrderOnce() {
    Result result = posting(4).run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(result.schedules()).isEqualTo(4 * 3 * 2);
  }

  @Test
  void everyChoiceIsTriedAndReplayed() {
    Check check = alone((run, _) -> run.require(run.choose(3) + run.choose(3) < 4, "below four"));
    assertThat(violated(check, Kind.ASSERTION).schedules()).isEqualTo(9);
  }

  @Test
  void aFailedAssertionCountsThoughTheLibraryCatchesIt() {
    violated(
        alone((_, _) -> new FutureTask<>(() -> Require.that(false, "it holds"), null).run()),
        Kind.ASSERTION);
  }

  @Test
  void duplicatesAndCrashesComeOnlyAsFaultsAndBoundsAllow() {
    Check twice = neverReceiving(posting(1), 0, 0);
    Check thrice = neverReceiving(posting(1), 0, 0, 0);
    Faults crashing = Faults.reordering().crashing(Crash.INTACT_DISK);
    Search oneOfEach = Search.exhaustive(NO_FAULTS.duplicates(1).crashes(1));
    for (Faults faults : List.of(Faults.lossy(), crashing)) {
      violated(twice.faults(faults).search(oneOfEach), Kind.INVARIANT);
      assertThat(twice.faults(faults).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
      assertThat(thrice.faults(faults).search(oneOfEach).run(OPTIONS).verdict())
          .isEqualTo(Verdict.EXHAUSTED);
    }
    assertThat(twice.faults(crashing.onNodes(1)).search(oneOfEach).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  @Test
  void tasksComeFirstAndTimersMoveTheClock() {
    var seen = new ArrayList<String>();
    alone(
            (_, host) -> {
              long boot = host.clock().millis();
              Function<String, Runnable> task =
                  name -> () -> seen.add(name + (host.clock().millis() - boot));
              seen.clear();
              host.schedule("late", Duration.ofMillis(7), task.apply("late"));
              host.schedule("soon", Duration.ofMillis(2), task.apply("soon"));
              host.submit("task", task.apply("task"));
            })
        .run(OPTIONS);
    assertThat(seen).containsExactly("task0", "soon2", "late7");
  }

  @Test
  void aCrashEndsTheTasksAndTimersOfThatLife() {
    Check check =
        check(
            1,
            run -> {
              var life = new AtomicInteger();
              return host -> {
                int mine = life.incrementAndGet();
                Runnable task = () -> run.require(life.get() == mine, "no ghosts");
                host.submit("task", task);
                host.schedule("timer", Duration.ZERO, task);
                return (_, _) -> {};
              };
            });
    Result result =
        check
            .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
            .reaches("two crashes", view -> view.crashes() == 2)
            .search(Search.exhaustive(NO_FAULTS.crashes(2)))
            .run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }

  private static Check sevenAfterNine() {
    return posting(40)
        .invariant(
            "7 is not right after 9, late in a run",
            view -> {
              List<Object> got = view.only(Post.class).received;
              return got.size() < 5
                  || !got.subList(got.size() - 2, got.size()).equals(List.of(9, 7));
            })
        .search(Search.deep(NO_FAULTS, 2_000, 60));
  }

  @Test
  void aRandomFailureIsShortenedAndIsTheSameOnAnyNumberOfThreads() {
    Result result = violated(sevenAfterNine(), Kind.INVARIANT);
    assertThat(stepsOf(result))
        .hasSize(2 + 5)
        .endsWith("node 1 gets from node 0: 9", "node 1 gets from node 0: 7");
    assertThat(sevenAfterNine().run(OPTIONS.threads(5)).trace()).isEqualTo(result.trace());
  }

  @Test
  void aReplaySaysWhetherTheCodeHasChanged() {
    Path trace = violated(neverReceiving(posting(2), 1), Kind.INVARIANT).trace().orElseThrow();
    assertThat(posting(2).replay(trace).outcome()).isEqualTo(Replay.Outcome.HELD);
    Replay changed = posting(1).replay(trace);
    assertThat(changed.outcome()).isEqualTo(Replay.Outcome.DIVERGED);
    assertThat(changed.step()).isEqualTo(1);
  }

  @Test
  void messagesThatPrintAlikeAreToldApart() {
    Check check =
        check(
            1,
            run ->
                new Driver() {
                  @Override
                  public Node start(Host host) {
                    host.send(0, "first");
                    host.send(0, "second");
                    var got = new ArrayList<>();
                    return (_, message) ->
                        run.require(got.add(message) && got.contains("first"), "in order");
                  }

                  @Override
                  public String describe(Object message) {
                    return "a letter";
                  }
                });
    assertThat(stepsOf(violated(check, Kind.ASSERTION)).getLast()).endsWith("(namesake 1)");
  }

  @Test
  void aGoalOrMarkThatIsNeverReachedFails() {
    Check check = alone((run, _) -> run.mark("started")).reachesMark("started");
    for (Search search : List.of(Search.exhaustive(NO_FAULTS), Search.deep(NO_FAULTS, 5, 5))) {
      assertThat(check.search(search).run(OPTIONS).verdict().passed()).isTrue();
      Result result =
          check.reachesMark("stopped").reaches("never", _ -> false).search(search).run(OPTIONS);
      assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(result.summary()).endsWith("never reaches never, stopped");
    }
  }

  @Test
  void staticStateIsFoundEvenIfNothingElseGoesWrong() {
    var shared = new AtomicInteger();
    Check check = alone((_, host) -> host.send(0, shared.incrementAndGet()));
    for (Search search : List.of(Search.exhaustive(NO_FAULTS), Search.deep(NO_FAULTS, 5, 5))) {
      Result result = check.search(search).run(OPTIONS);
      assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(result.summary()).contains("a run did not repeat");
    }
  }

  @Test
  void aFailureThatDoesNotRepeatIsNotBlamedOnThePromise() {
    var shared = new AtomicInteger();
    Result result =
        alone((run, _) -> run.require(shared.incrementAndGet() != 20, "luck"))
            .search(Search.deep(NO_FAULTS, 50, 5))
            .run(OPTIONS.threads(1));
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("a run did not repeat");
  }

  @Test
  void aThreadOfTheLibrarysOwnIsFound() {
    Result result =
        alone(
                (_, host) ->
                    CompletableFuture.runAsync(
                            () -> host.send(0, "hello"), Thread::startVirtualThread)
                        .join())
            .run(OPTIONS);
    assertThat(result.violation().orElseThrow().promise()).contains("a thread of its own");
  }

  @Test
  void whatIsThrownIsAViolation() {
    violated(
        alone((_, host) -> host.offer("fail", () -> true, () -> List.of().iterator().next())),
        Kind.EXCEPTION);
  }

  @Test
  void aStepThatNeverReturnsIsReportedWithItsTrace() {
    var gate = new Semaphore(0);
    Check check = alone((_, host) -> host.submit("wait", gate::acquireUninterruptibly));
    Options impatient = OPTIONS.patience(Duration.ofMillis(300));
    Result result = check.run(impatient);
    assertThat(stepsOf(result)).containsExactly("node 0 starts", "node 0 runs wait");
    assertThat(result.violation().orElseThrow().kind()).isEqualTo(Kind.HANG);
    assertThat(check.replay(result.trace().orElseThrow(), impatient).outcome())
        .isEqualTo(Replay.Outcome.RECURRED);
    gate.release(2);
  }

  @Test
  void theTestOfARequestMayThrow() {
    violated(
        alone((_, host) -> host.offer("lead", () -> List.of().iterator().next() != null, () -> {})),
        Kind.EXCEPTION);
  }

  @Test
  void theTestOfARequestMayNeverReturn() {
    var gate = new Semaphore(0);
    BooleanSupplier waits =
        () -> {
          gate.acquireUninterruptibly();
          return false;
        };
    Check check = alone((_, host) -> host.offer("lead", waits, () -> {}));
    Options impatient = OPTIONS.patience(Duration.ofSeconds(2));
    Result result = check.run(impatient);
    assertThat(stepsOf(result)).containsExactly("node 0 starts");
    assertThat(result.violation().orElseThrow().kind()).isEqualTo(Kind.HANG);
    assertThat(check.replay(result.trace().orElseThrow(), impatient).outcome())
        .isEqualTo(Replay.Outcome.RECURRED);
    gate.release(2);
  }

  @Test
  void anEndlessSystemIsNeverCalledExhausted() {
    Check check = alone((_, host) -> host.offer("idle", () -> true, () -> {}));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void whatWouldBeIgnoredIsRefused() {
    for (Check check :
        List.of(
            posting(1).finishes("done", _ -> true),
            posting(1).faults(Faults.lossy().crashing(Crash.EMPTY_DISK)),
            posting(1).search(Search.exhaustive(NO_FAULTS.inFlight(1))))) {
      assertThatThrownBy(() -> check.run(OPTIONS)).isInstanceOf(CompositionError.class);
    }
  }
}
