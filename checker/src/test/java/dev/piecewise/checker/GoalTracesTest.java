package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.search.CheckRunner;
import dev.piecewise.checker.search.GoalTraces;
import dev.piecewise.checker.search.TimeSlicedRunner;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partial sample may miss a goal that is rare, but not one that an edit has put out of reach. */
class GoalTracesTest {
  private static final Search ENDLESS = Search.deep(Bounds.standard(), 1L << 50, 20);
  private static final int RARELY = Integer.MAX_VALUE;

  @TempDir Path goals;

  static final class Till extends Idle {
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
      }
    }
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

  /** On a busy machine the time may be up before the first run, which shows nothing. */
  private static Result gate(List<TimeSlicedRunner.Item> items) {
    for (Duration time = Duration.ofMillis(500); ; time = time.multipliedBy(2)) {
      var runner = new TimeSlicedRunner(items, 2, time, false, () -> {});
      runner.allowPartialSamples();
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
    assertThat(result.summary()).contains("no longer reaches a refund");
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
    assertPartial(
        till(2)
            .reaches("a refund", view -> view.inFlight() > 0)
            .reachesMark("the moon")
            .search(ENDLESS));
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

  @Test
  void aGoalDoesNotStandInForItsNamesake() {
    reachAllGoalsOf(withNamesakes(3));
    assertPartial(withNamesakes(RARELY).search(ENDLESS));
    assertThat(gate(withNamesakes(2).search(ENDLESS)).summary())
        .contains("no longer reaches a refund (2), a refund (3)");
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
    assertPartial(till(RARELY).reachesMark("a refund").search(ENDLESS));
    assertThat(GoalTraces.areMissing(reachable, goals)).isTrue();
    reachAllGoalsOf(reachable);
    assertThat(GoalTraces.areMissing(reachable, goals)).isFalse();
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
}
