package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.bob;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.search.Checker;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The shortcuts of deep search: copies that are picked in hindsight, and a single explanation. */
class DeepSearchTest {
  private static final int ROUNDS = 60;

  /** Sends each number once the last is acknowledged. */
  static final class Counter extends Idle {
    private int next;

    @Override
    public void start(Context context) {
      context.send(BOB.at(1), next);
    }

    @Override
    public void receive(Object message, Context context) {
      if (message.equals(next) && next < ROUNDS) {
        context.send(BOB.at(1), ++next);
      }
    }
  }

  /** Copes with any copy, except a very old one. */
  static final class Forgetful extends Idle {
    private int highest;

    @Override
    public void receive(Object message, Context context) {
      highest = Math.max(highest, (Integer) message);
      Require.that(highest - (Integer) message < ROUNDS - 10, "no copy is that old");
      context.send(ALICE.at(0), message);
    }
  }

  /** Makes small talk, and then tells its secret. If it has none, it first picks one unseen. */
  static final class Teller extends Idle implements Spontaneous {
    private int secret;
    private int said;

    Teller(int secret) {
      this.secret = secret;
    }

    @Override
    public void offer(Actions actions) {
      if (secret == 0) {
        actions.will("pick", context -> secret = 1 + context.choose(3));
      } else if (said <= 10) {
        actions.will("say", context -> context.send(ALICE.at(0), said++ < 10 ? "hm" : secret));
      }
    }
  }

  @Test
  void aVeryLateCopyIsFoundAndItsRewrittenRunReplays() {
    Bounds once = Bounds.standard().duplicates(1);
    Check check = between(Counter::new, Forgetful::new).faults(Faults.lossy());
    assertThat(
            check
                .search(Search.deep(once, 2_000, 150, Search.Strategy.UNIFORM))
                .run(OPTIONS)
                .verdict())
        .isEqualTo(Verdict.SAMPLED);
    violationOf(check.search(Search.deep(once, 2_000, 150)), OPTIONS);
  }

  /**
   * Polls Bob once in a long while, and takes the very next message for his answer to that poll.
   */
  static final class Pollster extends Idle {
    private static final int BETWEEN_POLLS = 50;
    private int next;
    private int lastMisled;
    private int timesMisled;

    record Poll(int number) {}

    @Override
    public void start(Context context) {
      context.send(BOB.at(1), new Poll(next));
    }

    @Override
    public void receive(Object message, Context context) {
      boolean polling = next % BETWEEN_POLLS == 0;
      if (message.equals(polling ? new Poll(next) : next)) {
        context.send(BOB.at(1), ++next % BETWEEN_POLLS == 0 ? new Poll(next) : next);
      } else if (polling && message instanceof Poll && lastMisled < next) {
        lastMisled = next;
        Require.that(++timesMisled < 4, "copies at random moments never mislead it so often");
      }
    }
  }

  static final class Parrot extends Idle {
    @Override
    public void receive(Object message, Context context) {
      context.send(ALICE.at(0), message);
    }
  }

  /** Some 33 seeds of 40 find it, so one seed would say little about a changed scheduler. */
  @Test
  void anOldAnswerComesJustWhenANewOneIsAwaited() {
    Search few = Search.deep(Bounds.standard().duplicates(1_000), 60, 900, Search.Strategy.PCT);
    Check check = between(Pollster::new, Parrot::new).faults(Faults.lossy()).search(few);
    List<Options> finders =
        LongStream.rangeClosed(1, 40)
            .mapToObj(OPTIONS::seed)
            .filter(it -> new Checker(check, it).runUnconfirmed().verdict() == Verdict.VIOLATED)
            .toList();

    assertThat(finders).hasSizeGreaterThanOrEqualTo(27);
    violationOf(check, finders.getFirst());
  }

  /** What a staged search reports, and how often each message was taken in it. */
  private static List<Object> explored(int threads) {
    var taken = new ConcurrentHashMap<String, Integer>();
    Search runs = Search.deep(Bounds.standard().duplicates(3), 320, 40);
    Check check =
        between(Counter::new, Forgetful::new)
            .faults(Faults.lossy())
            .search(runs.from("far on", view -> view.only(Counter.class).next > 8, runs, 11))
            .observedBy(
                (_, _, message, _) -> taken.merge(String.valueOf(message), 1, Integer::sum));
    Result result = new Checker(check, OPTIONS.threads(threads)).runUnconfirmed();
    return List.of(result.verdict(), result.summary(), taken);
  }

  @Test
  void aStagedSearchMakesTheSameRunsOnAnyNumberOfThreads() {
    List<Object> alone = explored(1);

    assertThat(alone.get(1).toString()).contains("from 11 states");
    assertThat(List.of(explored(2), explored(7), explored(7))).containsOnly(alone);
  }

  /** Says words, and then a number. From its first word on it may also count unseen, for ever. */
  static final class Rambler extends Idle implements Spontaneous {
    private final boolean counts;
    private int said;
    private int counted;

    Rambler(boolean counts) {
      this.counts = counts;
    }

    @Override
    public void offer(Actions actions) {
      if (said <= 3) {
        actions.will("say", context -> context.send(ALICE.at(0), said++ < 3 ? "hm" : 7));
      }
      if (counts && said > 0 && counted >= 0) {
        actions.may("count", _ -> counted++);
      }
    }
  }

  /** The acceptor could not help here, since the explanations have no end. */
  @Test
  void aSingleExplanationIsFoundThoughAStepSendsANewClassOfMessage() {
    Check check =
        Check.named("test")
            .of(bob(() -> new Rambler(false)))
            .refines(Piece.model("bob model").bind(_ -> new Rambler(true), BOB).start(BOB.at(1)))
            .within(alice(Idle::new))
            .faults(Faults.reordering())
            .search(Search.deep(Bounds.standard(), 2, 20));

    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
  }

  private static Check telling(int secret) {
    return Check.named("test")
        .of(bob(() -> new Teller(secret)))
        .refines(Piece.model("bob model").bind(_ -> new Teller(0), BOB).start(BOB.at(1)))
        .within(alice(Idle::new))
        .faults(Faults.reordering())
        .search(Search.deep(Bounds.standard(), 100, 50));
  }

  @Test
  void aWitnessGoesBackOnAWrongGuess() {
    for (int secret = 1; secret <= 3; secret++) {
      assertThat(telling(secret).run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
    }
  }

  /** Against the clock the first runs have only a witness, so it must not explain too much. */
  @Test
  void aWitnessExplainsNothingThatTheModelCannotDo() {
    Result result = telling(4).run(OPTIONS.threads(1).time(Duration.ofMinutes(5)));
    assertThat(result.violation().orElseThrow().kind()).isEqualTo(Violation.Kind.REFINEMENT);
    assertThat(result.schedules()).isLessThan(20);
  }
}
