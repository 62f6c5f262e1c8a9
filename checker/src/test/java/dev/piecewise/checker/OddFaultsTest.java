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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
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
    assertAllHang(
        folder,
        quiet.of(quiet.subject().watchedBy("it", () -> _ -> RELEASE.join())),
        quiet.invariant("it", _ -> RELEASE.join()),
        quiet.reaches("it", view -> view.inFlight() > 0 && RELEASE.join()),
        between(() -> new Greeter(1), Ponderer::new));
  }

  private static void assertAllHang(Path folder, Check... checks) {
    Options impatient = OPTIONS.threads(1).patience(Duration.ofSeconds(2));
    List<CompletableFuture<Violation>> all =
        Stream.of(checks)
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

  private static Machine<Object> never() {
    RELEASE.join();
    return new Idle();
  }

  record Creator() implements Machine<Object> {
    @Override
    public void start(Context context) {
      if (context.chooseBoolean()) {
        context.create(Fixtures.BOB);
      }
    }

    @Override
    public void receive(Object message, Context context) {}
  }

  @Test
  void aFactoryNeverReturns(@TempDir Path folder) {
    Check idle = between(Idle::new, Idle::new);
    Piece later = Piece.real("bob").bind(_ -> never(), Fixtures.BOB);
    Library library =
        new Library(
            "echo",
            1,
            run -> {
              never();
              return new Echo(run);
            });
    assertAllHang(
        folder,
        between(Idle::new, OddFaultsTest::never),
        idle.of(Fixtures.alice(Creator::new).and(later)),
        idle.of(idle.subject().watchedBy("it", () -> RELEASE.join() ? _ -> {} : null)),
        Check.named("echo").drives(library));
  }

  @Test
  void aLibraryIsBlamedForAFullHeapOnlyIfItFillsItAgain() {
    var always = new AtomicBoolean(true);
    var once = new AtomicBoolean();
    Driver hoard =
        host -> {
          host.send(0, "a");
          return (_, _) -> {
            if (always.get() || once.getAndSet(false)) {
              throw new OutOfMemoryError();
            }
          };
        };
    Check check = Check.named("hoard").drives(new Library("hoard", 1, _ -> hoard));
    assertThat(violationOf(check).promise()).isEqualTo("hoard throws OutOfMemoryError");
    always.set(false);
    once.set(true);
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aRunThatDoesNotRepeatIsNeitherABugNorAPass() {
    var asked = new AtomicInteger();
    Result result =
        between(() -> new Greeter(1), Idle::new)
            .invariant("it is not the second time", _ -> asked.incrementAndGet() != 2)
            .run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("a run did not repeat", "it is not the second time");
  }
}
