package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What no hook can see, but differs between two JVMs, is a static field that only a test sets. */
@Timeout(120)
class SecondJvmTest {
  private static final Search DEEP = Search.deep(Bounds.standard(), 5, 10);

  private static volatile String jvm = "second";

  @BeforeEach
  void thisIsTheFirst() {
    jvm = "first";
  }

  static final class Teller extends Idle {
    @Override
    public void receive(Object message, Context context) {
      context.send(ALICE.at(0), jvm);
    }
  }

  record Telling() implements Suite {
    @Override
    public List<Check> checks() {
      return List.of(between(() -> new Greeter("tell"), Teller::new));
    }
  }

  @Test
  void aPassWhoseRunsGoDifferentlyThereIsInconclusiveAndNamesTheStep() {
    Check check = new Telling().checks().getFirst();
    for (Result result :
        List.of(
            check.run(OPTIONS),
            check.run(OPTIONS.suite(Telling.class)),
            check.search(DEEP).run(OPTIONS),
            check.search(DEEP).run(OPTIONS.time(Duration.ofSeconds(3))))) {
      assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(result.summary())
          .contains(
              "a run did not repeat: in another JVM, the replay diverges at step 2", "second");
    }
  }

  @Test
  void soIsThatOfALibrary() {
    Result result = OrdinaryCodeTest.inALibrary(() -> jvm).run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("diverges at step 1", "second");
  }

  static final class FailsHere extends Idle {
    @Override
    public void receive(Object message, Context context) {
      Require.that(!jvm.equals("first"), "it is elsewhere");
    }
  }

  @Test
  void aViolationThatDoesNotRecurThereIsNotReportedAsOne() {
    Result result = between(() -> new Greeter("fail"), FailsHere::new).run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.violation()).isEmpty();
    assertThat(result.summary()).contains("it is elsewhere", "in another JVM", "step 2");
    assertThat(result.trace()).isPresent();
  }

  static final class HangsHere extends Idle {
    @Override
    public void receive(Object message, Context context) {
      while (jvm.equals("first") && !Thread.currentThread().isInterrupted()) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  @Test
  void norIsAHangAgainstTheClock() {
    Options timed = OPTIONS.time(Duration.ofMinutes(1)).patience(Duration.ofSeconds(5));
    Result result = between(() -> new Greeter("hang"), HangsHere::new).run(timed);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("hang: ", "did not repeat: in another JVM");
  }

  @Test
  void norALackOfProgressAgainstTheClock() {
    Check check = between(Idle::new, Idle::new).finishes("elsewhere", _ -> !jvm.equals("first"));
    Result result = check.run(OPTIONS.time(Duration.ofMinutes(1)));
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("progress: elsewhere", "did not repeat: in another JVM");
  }

  static final class Stalls extends Idle {
    @Override
    public void receive(Object message, Context context) {
      while (jvm.equals("second")) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  @Test
  void aReplayThatNeverEndsIsGivenUpAndDoesNotHoldUpTheNext() {
    Check check = between(() -> new Greeter("stall"), Stalls::new);
    Options patient = OPTIONS.patience(Duration.ofHours(1)).time(Duration.ofSeconds(3));
    Result result = check.run(patient);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).endsWith("ran out of time before a replay in another JVM");
    assertThat(between(Idle::new, Idle::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Exits extends Idle {
    @Override
    public void receive(Object message, Context context) {
      if (jvm.equals("second")) {
        System.err.println("the last words");
        // The handler's own thread may not end the JVM.
        CompletableFuture.runAsync(
                () -> Runtime.getRuntime().halt(1), task -> new Thread(task).start())
            .join();
      }
    }
  }

  @Test
  void aSecondJvmThatDiesConfirmsNothing() {
    Result result = between(() -> new Greeter("exit"), Exits::new).run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("the last words");
  }

  @Test
  void aCheckThatCannotBeCopiedIsToldToUseASuite() {
    Thread thread = Thread.currentThread();
    Result result =
        between(Idle::new, Idle::new).invariant("any", _ -> thread != null).run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("it holds java.lang.Thread", "suite");
  }
}
