package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SearchTest {
  /** A lock that opens after the right digits in a row. A wrong one jams it. */
  static final class Lock extends Idle implements Spontaneous {
    private final int length;
    int right;
    boolean jammed;

    Lock(int length) {
      this.length = length;
    }

    @Override
    public void offer(Actions actions) {
      if (!jammed) {
        actions.will(
            "press",
            context -> {
              jammed = context.choose(4) != right % 4;
              right += jammed ? 0 : 1;
              context.mark("digits " + right);
              Require.that(right < length, "the lock stays shut");
            });
      }
    }
  }

  /** Has as many states as it is let. */
  static final class Wanderer extends Idle implements Spontaneous {
    int position;

    @Override
    public void offer(Actions actions) {
      actions.mishap("step", _ -> position++);
    }
  }

  private static Check lock(int length) {
    return between(() -> new Lock(length), Idle::new);
  }

  private static Check wanderers() {
    return between(Wanderer::new, Wanderer::new);
  }

  @Test
  void eachStrategyFindsAShallowBug() {
    for (Search.Strategy strategy : Search.Strategy.values()) {
      violationOf(lock(3).search(Search.deep(Bounds.standard(), 5_000, 20, strategy)), OPTIONS);
    }
  }

  @Test
  void restartsFindWhatUniformRunsMiss() {
    Function<Search.Strategy, Check> deep =
        strategy -> lock(16).search(Search.deep(Bounds.standard(), 100_000, 40, strategy));
    assertThat(deep.apply(Search.Strategy.UNIFORM).run(OPTIONS).verdict())
        .isEqualTo(Verdict.SAMPLED);
    violationOf(deep.apply(Search.Strategy.RESTARTS), OPTIONS);
  }

  @Test
  void stagesTurnOneLongBugIntoShortOnes() {
    Search plain = Search.deep(Bounds.standard(), 5_000, 20, Search.Strategy.UNIFORM);
    Search second = plain.from("four are right", view -> isAt(view, 4), plain, 2);
    assertThat(lock(12).search(plain).run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
    violationOf(
        lock(12).search(plain.from("eight are right", view -> isAt(view, 8), second, 2)), OPTIONS);
  }

  private static boolean isAt(View view, int right) {
    return view.only(Lock.class).right == right;
  }

  @Test
  void exhaustingWhatFollowsAFewSampledStatesIsStillASample() {
    Bounds few = Bounds.standard().mishaps(3);
    Search staged =
        Search.exhaustive(few)
            .from(
                "one has moved",
                view -> view.at(BOB.at(1), Wanderer.class).position == 3,
                Search.deep(few, 100, 10),
                1);
    Result result =
        wanderers()
            .reaches("fresh budgets", view -> view.at(BOB.at(1), Wanderer.class).position == 6)
            .search(staged)
            .run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.SAMPLED);
  }

  @Test
  void boundsRiseAndTheResultNamesThem() {
    List<String> passes = Collections.synchronizedList(new ArrayList<>());
    Result result =
        wanderers()
            .search(Search.exhaustive(Bounds.standard().mishaps(5)))
            .run(OPTIONS.progress(passes::add));
    // On a slow machine the reports of each second come in between.
    passes.removeIf(line -> !line.contains(" within "));
    assertThat(passes).hasSize(4).first().asString().contains("all 3 states", "mishaps <= 1");
    assertThat(result.states()).isEqualTo(21);
    assertThat(result.summary()).contains("mishaps <= 5", "cut off by mishaps");
  }

  @Test
  void runningOutOfMemoryIsInconclusiveAndSaysWhatWasCovered() {
    Result result = wanderers().run(OPTIONS.memoryBytes(1 << 20));
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.states()).isGreaterThan(10_000);
    assertThat(result.summary()).contains("ran out of memory", "complete to depth");
  }

  @Test
  void runningOutOfTimeIsInconclusive() {
    assertThat(wanderers().run(OPTIONS.time(Duration.ZERO)).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aDeepSearchThatNeverReachesAGoalFailsInTheEnd() {
    Check check = lock(100).reachesMark("digits 1", "digits 99");
    Result result = check.search(Search.deep(Bounds.standard(), 50, 20)).run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).endsWith("never reaches digits 99");
  }

  @Test
  void aSeedGivesTheSameRunsOnAnyNumberOfThreads() {
    Check check = lock(100).search(Search.deep(Bounds.standard(), 1_000, 20));
    assertThat(check.run(OPTIONS.threads(1)).steps())
        .isEqualTo(check.run(OPTIONS.threads(4)).steps())
        .isNotEqualTo(check.run(OPTIONS.seed(2)).steps());
  }
}
