package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.bob;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.checker.search.CheckRunner;
import dev.piecewise.checker.search.GoalTraces;
import dev.piecewise.checker.search.TimeSlicedRunner;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partial sample may miss a goal that is rare, but not one that an edit has put out of reach. */
class GoalTracesTest {
  private static final Search ENDLESS = Search.deep(Bounds.standard(), 1L << 50, 20);
  private static final int SLOWLY = 400;
  private static final int RARELY = Integer.MAX_VALUE;

  @TempDir Path goals;

  static class Till extends Idle {
    final int ways;
    boolean paid;
    boolean refunded;

    Till(int ways) {
      this.ways = ways;
    }

    @Override
    public void receive(Object message, Context context) {
      paid = true;
      if (List.of(context.choose(ways), context.choose(ways)).equals(List.of(2, 2))) {
        refunded = true;
        context.mark("a refund");
        onRefund(context);
      }
    }

    void onRefund(Context context) {}
  }

  private static Check till(int ways) {
    return between(() -> new Greeter("pay"), () -> new Till(ways));
  }

  private List<TimeSlicedRunner.Item> itemsOf(Check check) {
    return List.of(new TimeSlicedRunner.Item(check, OPTIONS, true, goals));
  }

  private void reachAllGoalsOf(Check check) {
    Result result = CheckRunner.run(itemsOf(check), 2, _ -> {}).getFirst();
    assertThat(result.verdict().passed()).as(result.report()).isTrue();
  }

  private Result gate(Check check) {
    return gate(itemsOf(check));
  }

  private static Result gate(List<TimeSlicedRunner.Item> items) {
    return gate(items, (_, _) -> Duration.ZERO);
  }

  /** On a busy machine the time may be up before the first run, which shows nothing. */
  private static Result gate(
      List<TimeSlicedRunner.Item> items, TimeSlicedRunner.Overtime overtime) {
    for (Duration time = Duration.ofMillis(500); ; time = time.multipliedBy(2)) {
      var runner = new TimeSlicedRunner(items, 2, time, false, () -> {});
      runner.allowPartialSamples(overtime);
      Result result = runner.run(_ -> {}).getFirst();
      if (result.schedules() > 0) {
        return result;
      }
    }
  }

  private void assertPartial(Check check) {
    Result result = gate(check);
    assertThat(result.isPartial()).as(result.report()).isTrue();
  }

  private void assertLost(Check check) {
    Result result = gate(check);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("no run is known to reach a refund");
  }

  @Test
  void aMarkThatADeepSearchReached() {
    reachAllGoalsOf(
        till(3).reachesMark("a refund").search(Search.deep(Bounds.standard(), 500, 20)));
    assertLost(till(2).reachesMark("a refund").search(ENDLESS));
    assertLost(till(2).reachesMark("a refund").search(ENDLESS));
    assertPartial(till(RARELY).reachesMark("a refund").search(ENDLESS));
  }

  @Test
  void aMarkThatAnExhaustiveSearchReached() {
    reachAllGoalsOf(till(3).reachesMark("a refund"));
    assertPartial(till(RARELY).reachesMark("a refund").search(ENDLESS));
    assertLost(till(2).reachesMark("a refund").search(ENDLESS));
  }

  private static boolean hasRefunded(View view) {
    return view.all(Till.class).stream().anyMatch(till -> till.refunded);
  }

  @Test
  void theGoalOfAStage() {
    Search staged =
        Search.deep(Bounds.standard(), 1, 5)
            .from("a refund", GoalTracesTest::hasRefunded, ENDLESS, 1);
    reachAllGoalsOf(till(3).search(staged));
    assertPartial(till(RARELY).search(staged));
    assertLost(till(2).search(staged));
  }

  @Test
  void aKeptRunCountsOnlyWithinTheBoundsOfToday() {
    Faults crashes = Faults.reordering().crashing(Crash.INTACT_DISK).onNodes(0);
    Bounds once = Bounds.standard().crashes(1);
    reachAllGoalsOf(refundAfterACrash(3).faults(crashes).search(Search.exhaustive(once)));

    Check rare = refundAfterACrash(RARELY).faults(crashes).search(Search.deep(once, 1L << 50, 20));
    assertPartial(rare);
    assertLost(rare.search(ENDLESS));
    assertLost(rare.search(Search.deep(once, 1L << 50, 1)));
    assertLost(rare.onlyWhile("nothing is sent", view -> view.inFlight() == 0));
  }

  private static Check refundAfterACrash(int ways) {
    return till(ways).reaches("a refund", view -> view.crashes() > 0 && hasRefunded(view));
  }

  @Test
  void aGoalMayBeReachedInAnotherWay() {
    reachAllGoalsOf(till(3).reaches("a refund", GoalTracesTest::hasRefunded));
    reachAllGoalsOf(till(3).reaches("a rare goal", GoalTracesTest::hasRefunded));
    assertPartial(
        till(RARELY)
            .reaches("a refund", view -> view.inFlight() > 0)
            .reaches("a rare goal", GoalTracesTest::hasRefunded)
            .search(ENDLESS));
  }

  /** It now refunds only after a timer, which the kept run does not have. */
  static final class SlowTill extends Idle {
    @Override
    public void receive(Object message, Context context) {
      if (List.of(context.choose(RARELY), context.choose(RARELY)).equals(List.of(2, 2))) {
        context.setTimer("refund", Duration.ofSeconds(1));
      }
    }

    @Override
    public void remind(Object reminder, Context context) {
      context.mark("a refund");
    }
  }

  @Test
  void theSearchGoesOnFromAKeptRunThatFallsShortOfItsGoal() {
    reachAllGoalsOf(till(3).reachesMark("a refund"));
    Check edited =
        between(() -> new Greeter("pay"), SlowTill::new).reachesMark("a refund").search(ENDLESS);
    // Kept runs are followed at half time, and a busy machine may need longer for the rest.
    Stream<Verdict> verdicts =
        Stream.of(3, 10, 30)
            .map(
                seconds -> {
                  var runner =
                      new TimeSlicedRunner(
                          itemsOf(edited), 2, Duration.ofSeconds(seconds), false, () -> {});
                  runner.allowPartialSamples((_, _) -> Duration.ZERO);
                  return runner.run(_ -> {}).getFirst().verdict();
                });
    assertThat(verdicts.anyMatch(Verdict::passed)).isTrue();
  }

  @Test
  void theGoalOfALaterStageDoesNotCountBeforeThatStage() {
    Search paid = ENDLESS.from("paid", GoalTracesTest::isPaid, ENDLESS, 100);
    Search staged =
        Search.deep(Bounds.standard(), 1, 5)
            .from("a refund", view -> isPaid(view) == hasRefunded(view), paid, 1);
    reachAllGoalsOf(till(3).search(staged));
    assertPartial(till(RARELY).search(staged));
    assertLost(till(2).search(staged));
  }

  private static boolean isPaid(View view) {
    return view.all(Till.class).stream().anyMatch(till -> till.paid);
  }

  /** Refunds at its fourth tick. */
  static final class Ticker extends Idle {
    int ticks;

    @Override
    public void start(Context context) {
      context.setTimer("tick", Duration.ofSeconds(1));
    }

    @Override
    public void remind(Object reminder, Context context) {
      if (++ticks == 4) {
        context.mark("a refund");
      }
      start(context);
    }
  }

  private static Check ticking(int ticksOfFirstStage, Search last) {
    return Check.named("test")
        .of(bob(Ticker::new))
        .reachesMark("a refund")
        .search(
            last.from(
                "warm",
                view ->
                    view.all(Ticker.class).stream().anyMatch(it -> it.ticks == ticksOfFirstStage),
                Search.deep(Bounds.standard().timers(3), 10, 20),
                1));
  }

  @Test
  void aLastStageCannotSpendTheTimersThatAnEarlierOneLeft() {
    Bounds twoTimers = Bounds.standard().timers(2);
    reachAllGoalsOf(ticking(3, Search.deep(twoTimers, 10, 20)));
    assertLost(ticking(1, Search.deep(twoTimers, 1L << 50, 20)));
  }

  @Test
  void norItsSteps() {
    Bounds manyTimers = Bounds.standard().timers(9);
    reachAllGoalsOf(ticking(3, Search.deep(manyTimers, 10, 2)));
    assertLost(ticking(1, Search.deep(manyTimers, 1L << 50, 2)));
  }

  /** Refunds a payment that comes twice, if it is lucky. */
  static final class Cashier extends Idle {
    final int ways;
    int payments;

    Cashier(int ways) {
      this.ways = ways;
    }

    @Override
    public void receive(Object message, Context context) {
      if (++payments == 2 && context.choose(ways) == 2) {
        context.mark("a refund");
      }
    }
  }

  private static Check paidTwice(int ways, Search first, int paymentsOfFirst, Search last) {
    Predicate<View> isQuiet =
        view ->
            view.inFlight() == 0
                && view.all(Cashier.class).stream().anyMatch(it -> it.payments == paymentsOfFirst);
    return between(() -> new Greeter("pay"), () -> new Cashier(ways))
        .faults(Faults.lossy())
        .reachesMark("a refund")
        .search(last.from("quiet", isQuiet, first, 1));
  }

  @Test
  void aStagePaysOnlyForTheCopiesThatArriveInIt() {
    Bounds oneCopy = Bounds.standard().duplicates(1);
    Search none = Search.deep(Bounds.standard().duplicates(0), 1L << 50, 20);
    Search one = Search.deep(oneCopy, 1L << 50, 20);
    reachAllGoalsOf(paidTwice(3, none, 1, Search.deep(oneCopy, 20_000, 20)));
    assertPartial(paidTwice(RARELY, none, 1, one));
    assertLost(paidTwice(RARELY, none, 1, none));
    assertThat(gate(paidTwice(RARELY, none, 2, one)).summary()).contains("reach quiet, a refund");
  }

  /** Sends itself a reminder after a refund, and then overdraws. */
  static final class Overdrawer extends Till {
    boolean overdrawn;

    Overdrawer(int ways) {
      super(ways);
    }

    @Override
    void onRefund(Context context) {
      context.soon("overdraw");
    }

    @Override
    public void remind(Object reminder, Context context) {
      overdrawn = true;
    }
  }

  private List<TimeSlicedRunner.Item> overdrawnInLastStage(int ways, Search last) {
    Check check =
        between(() -> new Greeter("pay"), () -> new Overdrawer(ways))
            .invariant(
                "solvent",
                view -> view.all(Overdrawer.class).stream().noneMatch(it -> it.overdrawn))
            .search(last.from("a refund", GoalTracesTest::hasRefunded, ENDLESS, 1));
    return List.of(new TimeSlicedRunner.Item(check, OPTIONS, false, goals));
  }

  @Test
  void theLastStageRunsFromTheEndOfAKeptRun() {
    reachAllGoalsOf(
        till(3)
            .reaches("a refund", GoalTracesTest::hasRefunded)
            .search(Search.deep(Bounds.standard(), 500, 20)));
    for (Search last : List.of(ENDLESS, Search.exhaustive(Bounds.standard()))) {
      Result result = gate(overdrawnInLastStage(RARELY, last));
      assertThat(result.violation().map(Violation::promise))
          .as(result.report())
          .contains("solvent");
    }
  }

  @Test
  void andFromAStartThatWasFoundInOvertime() {
    Result result = gate(overdrawnInLastStage(SLOWLY, ENDLESS), (_, _) -> Duration.ofDays(1));
    assertThat(result.violation().map(Violation::promise)).as(result.report()).contains("solvent");
  }

  @Test
  void aGoalDoesNotStandInForItsNamesake() {
    reachAllGoalsOf(withNamesakes(3));
    assertPartial(withNamesakes(RARELY).search(ENDLESS));
    assertThat(gate(withNamesakes(2).search(ENDLESS)).summary())
        .contains("no run is known to reach a refund (2), a refund (3)");
  }

  private static Check withNamesakes(int ways) {
    return till(ways)
        .reaches("a refund", _ -> true)
        .reaches("a refund", GoalTracesTest::hasRefunded)
        .reachesMark("a refund");
  }

  @Test
  void aPartialSampleLeavesTheRunsMissing() {
    Check reachable = till(3).reachesMark("a refund");
    assertLost(till(RARELY).reachesMark("a refund").search(ENDLESS));
    assertThat(GoalTraces.areMissing(reachable, goals)).isTrue();
    reachAllGoalsOf(reachable);
    assertThat(GoalTraces.areMissing(reachable, goals)).isFalse();
  }

  @Test
  void aGoalThatNoRunHasEverReachedIsNoPassEvenAfterOvertime() {
    Check check = till(2).reachesMark("a refund").search(ENDLESS);
    assertLost(check);
    Result result = gate(itemsOf(check), (_, _) -> Duration.ofMillis(500));
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("no run is known to reach a refund");
  }

  /** A refund takes the search some seconds, and so longer than its time. */
  private static Check slowToRefund() {
    return till(SLOWLY).reachesMark("a refund").search(ENDLESS);
  }

  @Test
  void aRareGoalIsFoundInOvertimeAndThenNeedsNone() {
    Result result = gate(itemsOf(slowToRefund()), (_, _) -> Duration.ofDays(1));
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.SAMPLED);
    assertThat(gate(slowToRefund()).verdict()).isEqualTo(Verdict.SAMPLED);
  }

  @Test
  void aViolationInOvertimeIsReported() {
    Check broken = slowToRefund().invariant("solvent", view -> !hasRefunded(view));
    var item = new TimeSlicedRunner.Item(broken, OPTIONS, false, goals);
    Result result = gate(List.of(item), (_, _) -> Duration.ofDays(1));
    assertThat(result.violation().map(Violation::promise)).as(result.report()).contains("solvent");
  }

  private static int refunds;

  private static boolean countRefund(View view) {
    return hasRefunded(view) && ++refunds > 0;
  }

  @Test
  void aKeptRunMayNotWriteAStaticField() {
    reachAllGoalsOf(till(3).reaches("a refund", GoalTracesTest::hasRefunded));
    Result result =
        gate(till(RARELY).reaches("a refund", GoalTracesTest::countRefund).search(ENDLESS));
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aKeptRunBeyondTheBudgetOfItsStageBlamesNobody() {
    Faults crashes = Faults.reordering().crashing(Crash.INTACT_DISK).onNodes(0);
    Bounds once = Bounds.standard().crashes(1);
    reachAllGoalsOf(refundAfterACrash(3).faults(crashes).search(Search.exhaustive(once)));
    Check calm =
        refundAfterACrash(RARELY)
            .faults(crashes)
            .invariant("solvent", view -> view.crashes() == 0 || !hasRefunded(view))
            .search(ENDLESS.from("the start", _ -> true, Search.deep(once, 1, 5), 1));
    Result result = gate(List.of(new TimeSlicedRunner.Item(calm, OPTIONS, false, goals)));
    assertThat(result.violation()).as(result.report()).isEmpty();
  }

  @Test
  void aViolationOnAKeptRunIsReported() {
    reachAllGoalsOf(till(3).reachesMark("a refund"));
    Check broken =
        till(RARELY)
            .reachesMark("a refund")
            .invariant("solvent", view -> !hasRefunded(view))
            .search(ENDLESS);
    // Without a second JVM, for which a busy machine might leave no time.
    Result result = gate(List.of(new TimeSlicedRunner.Item(broken, OPTIONS, false, goals)));
    assertThat(result.violation().map(Violation::promise)).as(result.report()).contains("solvent");
  }

  static final class TellingTill extends Till {
    TellingTill() {
      super(RARELY);
    }

    @Override
    void onRefund(Context context) {
      context.send(ALICE.at(0), "refunded");
    }
  }

  static final class NoRefunds implements StepRules {
    @Override
    public void check(Transition step) {
      step.require(step.sent(String.class).isEmpty(), "no refunds");
    }
  }

  @Test
  void aKeptRunIsHeldToTheStepRules() {
    Piece ruled = bob(TellingTill::new).obeying(NoRefunds::new);
    assertThat(violationOnKeptRun(till(3).of(alice(() -> new Greeter("pay")).and(ruled))))
        .isEqualTo(Violation.Kind.RULE);
  }

  @Test
  void aKeptRunIsHeldToTheModel() {
    Check refinement =
        till(3)
            .of(bob(TellingTill::new))
            .refines(Piece.model("no refunds").bind(_ -> new Idle(), BOB).start(BOB.at(1)))
            .within(alice(() -> new Greeter("pay")));
    assertThat(violationOnKeptRun(refinement)).isEqualTo(Violation.Kind.REFINEMENT);
  }

  private Violation.Kind violationOnKeptRun(Check check) {
    reachAllGoalsOf(till(3).reachesMark("a refund"));
    Check broken = check.reachesMark("a refund").search(ENDLESS);
    Result result = gate(List.of(new TimeSlicedRunner.Item(broken, OPTIONS, false, goals)));
    assertThat(result.violation()).as(result.report()).isPresent();
    return result.violation().orElseThrow().kind();
  }
}
