package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.SearchTest.Lock;
import dev.piecewise.checker.SearchTest.Wanderer;
import dev.piecewise.checker.search.TimeSlicedRunner;
import dev.piecewise.machine.Context;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgendaTest {
  /** No test waits for this, unless it fails. */
  private static final Duration AGES = Duration.ofMinutes(5);

  private static final Check ENDLESS = between(Wanderer::new, Wanderer::new);
  private static final Search DEEP = Search.deep(Bounds.standard(), 1, 20);

  private static List<Result> run(Options options, Duration time, Check... checks) {
    List<TimeSlicedRunner.Item> items =
        Stream.of(checks).map(it -> new TimeSlicedRunner.Item(it, options)).toList();
    return new TimeSlicedRunner(items, options.threads(), time, false, () -> {}).run(_ -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void endlessChecksNeitherStarveTheOneThatFailsNorOutliveIt(int threads) {
    Check failing = between(() -> new Lock(5), Idle::new).search(DEEP);
    List<Result> results =
        run(OPTIONS.threads(threads), AGES, ENDLESS, ENDLESS.search(DEEP), failing);

    assertThat(failing.replay(results.getLast().trace().orElseThrow()).outcome())
        .isEqualTo(Replay.Outcome.RECURRED);
    assertThat(results).allMatch(result -> result.seconds() < AGES.toSeconds() / 4.0);
    assertThat(results).noneMatch(result -> result.verdict() == Verdict.EXHAUSTED);
  }

  @Test
  void anExhaustiveSearchThatIsCutShortIsASampleOnlyIfItReachedItsGoals() {
    Check small = ENDLESS.search(Search.exhaustive(Bounds.standard().mishaps(5)));
    List<Result> results =
        run(OPTIONS.memoryBytes(4 << 20), AGES, ENDLESS.reachesMark("the moon"), ENDLESS, small);

    assertThat(results)
        .extracting(Result::verdict)
        .containsExactly(Verdict.INCONCLUSIVE, Verdict.SAMPLED, Verdict.EXHAUSTED);
    assertThat(results.getFirst().summary()).contains("ran out of memory", "yet to reach the moon");
  }

  @Test
  void aGoalThatOnlyTheScoutsReachIsStillMissed() {
    Check vacuous =
        between(() -> new Fixtures.Greeter(1, 2), Answerer::new)
            .reachesMark("crowded")
            .search(Search.exhaustive(Bounds.standard().inFlight(2)));

    for (Result result : List.of(vacuous.run(OPTIONS), run(OPTIONS, AGES, vacuous).getFirst())) {
      assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(result.summary()).endsWith("never reaches crowded");
    }
  }

  /** Gets to its mark only by having four messages in flight. */
  static final class Answerer extends Idle {
    private boolean answered;

    @Override
    public void receive(Object message, Context context) {
      if (message.equals(3)) {
        context.mark("crowded");
      } else if (!answered) {
        answered = true;
        List.of(4, 5, 6, 7).forEach(answer -> context.send(Fixtures.ALICE.at(0), answer));
        context.send(context.self(Fixtures.BOB), 3);
      }
    }
  }

  private static final CompletableFuture<Boolean> MAY_BE_READ = new CompletableFuture<>();

  /** To read a suite initializes the classes whose constants it uses. */
  record SlowToRead() implements Suite {
    static final String NAME = "" + MAY_BE_READ.completeOnTimeout(true, 1, TimeUnit.MINUTES).join();

    @Override
    public List<Check> checks() {
      return List.of(Check.named(NAME));
    }
  }

  @Test
  void theTimeEndsEvenWhileASuiteIsBeingRead() {
    try {
      List<Result> results = run(OPTIONS.suite(SlowToRead.class), Duration.ofMillis(100), ENDLESS);
      assertThat(MAY_BE_READ).isNotDone();
      assertThat(results.getFirst().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    } finally {
      MAY_BE_READ.complete(true);
    }
  }

  @Test
  void aCheckThatNeverRanHasNotPassed() {
    assertThat(run(OPTIONS, Duration.ZERO, ENDLESS, ENDLESS.search(DEEP)))
        .allMatch(result -> result.verdict() == Verdict.INCONCLUSIVE);
  }
}
