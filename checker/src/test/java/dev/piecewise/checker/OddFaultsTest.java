package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Host;
import dev.piecewise.checker.drive.Library;
import dev.piecewise.checker.drive.Run;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each is reported with a trace that replays. No test waits for its timeout, unless it fails. */
@Timeout(120)
class OddFaultsTest {
  private static final Search DEEP = Search.deep(Bounds.standard(), 1, 10);
  private static final CompletableFuture<Boolean> RELEASE = new CompletableFuture<>();
  private static final AtomicBoolean HEAP_IS_FULL = new AtomicBoolean();

  @AfterAll
  static void release() {
    RELEASE.complete(true);
  }

  record Failing(String how) implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {
      switch (how) {
        case "error" -> throw new InternalError();
        case "heap" -> throw new OutOfMemoryError();
        case "another's heap" -> {
          if (HEAP_IS_FULL.getAndSet(false)) {
            throw new OutOfMemoryError();
          }
        }
        case "object" -> Require.that(false, "it has no " + new Object());
        default -> Require.that(false, "it gets no " + message);
      }
    }
  }

  private static Check failing(String how) {
    return between(() -> new Greeter("half a pair: \ud83d"), () -> new Failing(how));
  }

  @Test
  void aHandlerThrowsAnError() {
    assertThat(violationOf(failing("error")).promise()).endsWith("throws InternalError");
  }

  @Test
  void aHandlerIsBlamedForAFullHeapOnlyIfItFillsItAgain() {
    assertThat(violationOf(failing("heap")).promise()).endsWith("throws OutOfMemoryError");
    HEAP_IS_FULL.set(true);
    assertThat(failing("another's heap").run(OPTIONS).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aPromiseHoldsAnIdentityHash() {
    assertThat(violationOf(failing("object")).promise()).endsWith("Object@...");
  }

  @Test
  void aMessageAndAPromiseHoldHalfASurrogatePair() {
    assertThat(violationOf(failing("message")).promise()).endsWith("\\ud83d");
  }

  private static boolean overflows(View view) {
    throw new StackOverflowError();
  }

  @Test
  void anInvariantOrTheGoalOfAStageThrows() {
    Check idle = between(Idle::new, Idle::new);
    for (Check check :
        List.of(
            idle.invariant("it", OddFaultsTest::overflows),
            idle.search(DEEP.from("it", OddFaultsTest::overflows, DEEP, 1)))) {
      assertThat(violationOf(check, OPTIONS).promise())
          .isEqualTo("the predicate \"it\" throws StackOverflowError");
    }
  }

  static final class Ponderer extends Idle implements Spontaneous {
    private boolean asked;

    @Override
    public void receive(Object message, Context context) {
      asked = true;
    }

    @Override
    public void offer(Actions actions) {
      if (asked) {
        RELEASE.join();
      }
    }
  }

  @Test
  void aMonitorAPredicateOrAnOfferNeverReturns(@TempDir Path folder) {
    Check quiet = between(() -> new Greeter(1), Idle::new);
    List<Check> checks =
        List.of(
            quiet.of(quiet.subject().watchedBy("it", () -> _ -> RELEASE.join())),
            quiet.invariant("it", _ -> RELEASE.join()),
            quiet.reaches("it", view -> view.inFlight() > 0 && RELEASE.join()),
            between(() -> new Greeter(1), Ponderer::new));
    Options impatient = OPTIONS.threads(1).patience(Duration.ofSeconds(2));
    List<CompletableFuture<Violation>> all =
        checks.stream()
            .flatMap(check -> List.of(check, check.search(DEEP)).stream())
            .map(
                check ->
                    CompletableFuture.supplyAsync(
                        () ->
                            violationOf(
                                check,
                                impatient.traces(folder.resolve(UUID.randomUUID().toString()))),
                        task -> Thread.ofPlatform().daemon().start(task)))
            .toList();
    assertThat(all)
        .allMatch(each -> each.orTimeout(1, TimeUnit.MINUTES).join().kind() == Violation.Kind.HANG);
  }

  record Echo(Run run) implements Driver {
    @Override
    public Node start(Host host) {
      host.send(0, "a\u0085b");
      return (_, _) -> run.require(false, "it gets no message");
    }
  }

  @Test
  void aLibrarysMessageHoldsARareLineBreak() {
    Check check = Check.named("echo").drives(new Library("echo", 1, Echo::new));
    assertThat(violationOf(check, OPTIONS).promise()).isEqualTo("it gets no message");
  }
}
