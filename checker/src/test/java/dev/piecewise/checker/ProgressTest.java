package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressTest {
  /** Asks Bob until he says yes, and if it is persistent also whenever a timer fires. */
  static final class Asker extends Idle {
    private final boolean persistent;
    boolean answered;

    Asker(boolean persistent) {
      this.persistent = persistent;
    }

    @Override
    public void start(Context context) {
      remind("ask", context);
    }

    @Override
    public void remind(Object reminder, Context context) {
      context.send(BOB.at(1), "well?");
      if (persistent && !answered) {
        context.setTimer("ask", Duration.ofSeconds(1));
      }
    }

    @Override
    public void receive(Object message, Context context) {
      answered |= message.equals("yes");
      if (!answered) {
        context.send(BOB.at(1), "well?");
      }
    }
  }

  /** Says yes after some refusals. It counts them only if asked to. */
  static final class Answerer extends Idle {
    private final int step;
    private int refusalsLeft;

    Answerer(int refusals, int step) {
      refusalsLeft = refusals;
      this.step = step;
    }

    @Override
    public void receive(Object message, Context context) {
      context.send(ALICE.at(0), refusalsLeft == 0 ? "yes" : "no");
      refusalsLeft -= refusalsLeft == 0 ? 0 : step;
    }
  }

  private static Check asking(boolean persistent, int refusals, int step) {
    return between(() -> new Asker(persistent), () -> new Answerer(refusals, step))
        .search(Search.exhaustive(Bounds.standard().timers(2)))
        .finishes("the question is answered", view -> view.only(Asker.class).answered);
  }

  @Test
  void aLostMessageThatIsNeverResentIsADeadlock() {
    assertThat(violationOf(asking(false, 0, 1).faults(Faults.lossy())).detail())
        .startsWith("Deadlock");
  }

  @Test
  void resendingCuresItEvenWhenTheBudgetForTimersIsSpent() {
    assertThat(asking(true, 0, 1).faults(Faults.lossy()).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  @Test
  void sendingMessagesForEverIsALivelock() {
    for (boolean persistent : List.of(false, true)) {
      Violation violation = violationOf(asking(persistent, 1, 0));
      assertThat(violation.headline()).isEqualTo("progress: the question is answered");
      assertThat(violation.detail()).contains("All that still happens");
    }
  }

  @Test
  void workThatTakesLongerThanAnyWalkIsNotAHang() {
    Check slow = asking(false, 20_000, 1).search(Search.deep(Bounds.standard(), 1, 10));
    assertThat(slow.run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
  }

  @Test
  void whatCannotBeDecidedIsInconclusive() {
    Check endless = asking(false, 1, -1).search(Search.deep(Bounds.standard(), 1, 10));
    Result result = endless.run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(endless.replay(result.trace().orElseThrow()).outcome())
        .isEqualTo(Replay.Outcome.UNDECIDED);
  }

  @Test
  void withPatienceARisingCounterIsAStallAndAWaitWithinItIsNot() {
    Search once = Search.deep(Bounds.standard(), 1, 10);
    assertThat(violationOf(asking(false, 1, -1).patience(1_000).search(once), OPTIONS).detail())
        .contains("within 1,000 steps");
    assertThat(asking(false, 400, 1).patience(1_000).search(once).run(OPTIONS).verdict())
        .isEqualTo(Verdict.SAMPLED);
  }

  @Test
  void promptWorkMayNotWaitForATimer() {
    Search once = Search.deep(Bounds.standard().timers(0), 20, 10);
    Check resending = asking(true, 3, 1).promptly(100, _ -> true).search(once);
    assertThat(resending.faults(Faults.reordering()).run(OPTIONS).verdict())
        .isEqualTo(Verdict.SAMPLED);
    assertThat(violationOf(resending.faults(Faults.lossy()), OPTIONS).detail())
        .contains("or a timer");
  }

  /** Is done when its slow timer fires, but its quick one keeps putting that off. */
  static final class Snoozer extends Idle {
    boolean up;

    @Override
    public void start(Context context) {
      remind("snooze", context);
    }

    @Override
    public void remind(Object reminder, Context context) {
      up |= reminder.equals("alarm");
      context.setTimer("snooze", Duration.ofSeconds(1));
      context.setTimer("alarm", Duration.ofSeconds(5));
    }
  }

  @Test
  void aStallThatOnlyAnUntimelyTimerCuresNeedsPatienceToShow() {
    Check check =
        between(Snoozer::new, Idle::new)
            .finishes("it gets up", view -> view.only(Snoozer.class).up)
            .search(Search.deep(Bounds.standard().timers(0), 10, 10));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
    assertThat(violationOf(check.patience(1_000), OPTIONS).detail()).contains("keep time");
  }

  /** Asks at each beat, and gives up waiting if three beats pass without an answer. */
  static final class Watcher extends Idle {
    private int silentBeats;
    boolean gaveUp;

    @Override
    public void start(Context context) {
      remind("beat", context);
    }

    @Override
    public void remind(Object reminder, Context context) {
      gaveUp |= ++silentBeats == 3;
      context.send(BOB.at(1), "well?");
      context.setTimer("beat", Duration.ofSeconds(1));
    }

    @Override
    public void receive(Object message, Context context) {
      silentBeats = 0;
    }
  }

  @Test
  void noFalseTimeoutCuresAStallHoweverLongTheWalk() {
    Check check =
        between(Watcher::new, () -> new Answerer(0, 0))
            .finishes("it gives up", view -> view.only(Watcher.class).gaveUp)
            .patience(10_000)
            .search(Search.deep(Bounds.standard().timers(0), 3, 10));
    assertThat(violationOf(check, OPTIONS).kind()).isEqualTo(Violation.Kind.PROGRESS);
  }

  @Test
  void aCrashComesAlsoAfterAllWorkIsDone() {
    Check check =
        between(() -> new Asker(true), () -> new Answerer(100, 1))
            .faults(Faults.lossy().crashing(Crash.INTACT_DISK).onNodes(1))
            .finishes(
                "Bob has agreed",
                view ->
                    view.only(Asker.class).answered && view.only(Answerer.class).refusalsLeft == 0)
            .patience(2_000)
            .search(Search.deep(Bounds.standard().crashes(1).timers(0), 200, 10));
    assertThat(violationOf(check, OPTIONS).kind()).isEqualTo(Violation.Kind.PROGRESS);
  }

  @Test
  void aCheckFailsIfItNeverGetsWhereItSaid() {
    Result result =
        asking(false, 0, 1)
            .reaches("a crash", view -> view.crashes() > 0)
            .reachesMark("rare")
            .run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).endsWith("never reaches a crash, rare");
  }

  @Test
  void anExhaustiveSearchHoldsWorkToItsPatience() {
    Check slow = asking(false, 100, 1).faults(Faults.reordering());
    assertThat(violationOf(slow.patience(150), OPTIONS).kind()).isEqualTo(Violation.Kind.PROGRESS);
    assertThat(slow.patience(250).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  @Test
  void anExhaustiveSearchRefusesToPromiseThatNoTimerIsNeeded() {
    assertThatThrownBy(() -> asking(true, 0, 0).promptly(10, _ -> true).run(OPTIONS))
        .isInstanceOf(CompositionError.class);
  }
}
