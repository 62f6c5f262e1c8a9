package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.bob;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A broken promise counts, and so does what only the checker throws, whatever the code does with
 * the exception.
 */
class CaughtObjectionTest {
  static final class CatchesAll extends Idle {
    private final Consumer<Context> deed;
    int caught;

    CatchesAll(Consumer<Context> deed) {
      this.deed = deed;
    }

    @Override
    public void start(Context context) {
      try {
        deed.accept(context);
      } catch (RuntimeException _) {
        caught++;
      }
    }
  }

  private static Check catching(Consumer<Context> deed) {
    return Check.named("catching").of(alice(() -> new CatchesAll(deed)));
  }

  private static Kind kindOf(Consumer<Context> deed) {
    return violationOf(catching(deed), OPTIONS).kind();
  }

  @Test
  void anAddressOfNoPiece() {
    assertThat(violationOf(catching(it -> it.send(BOB.at(1), "charge"))).promise())
        .contains("which no piece owns");
    assertThat(kindOf(it -> it.create(BOB))).isEqualTo(Kind.COMPOSITION);
  }

  @Test
  void aMutableValue() {
    for (Consumer<Context> deed :
        List.<Consumer<Context>>of(
            it -> it.send(ALICE.at(0), new ArrayList<>()),
            it -> it.soon(new ArrayList<>()),
            it -> it.disk().write(List.of(new Disk.Put(Bytes.of("key"), new ArrayList<>()))),
            it -> it.disk().sync(new ArrayList<>()))) {
      assertThat(violationOf(catching(deed), OPTIONS).promise()).contains("holds a mutable");
    }
  }

  @Test
  void anEndlessLoop() {
    Consumer<Context> loop =
        context -> {
          while (true) {
            context.mark("again");
          }
        };
    assertThat(kindOf(loop)).isEqualTo(Kind.HANG);
  }

  @Test
  void aMisuseOfTheContext() {
    assertThat(
            List.of(
                kindOf(it -> it.soon(null)),
                kindOf(it -> it.create(ALICE, "a#b")),
                kindOf(it -> ((ModelContext) it).at(BOB.at(1)))))
        .containsOnly(Kind.EXCEPTION);
  }

  @Test
  void theObjectionComesBeforeWhatTheCodeMakesOfIt() {
    Consumer<Context> translating =
        context -> {
          try {
            context.send(BOB.at(1), "charge");
          } catch (RuntimeException e) {
            throw new AssertionError("a malformed order", e);
          }
        };
    assertThat(kindOf(translating)).isEqualTo(Kind.COMPOSITION);
  }

  @Test
  void aFailedAssertion() {
    Violation violation = violationOf(catching(_ -> Require.that(false, "it is sold once")));
    assertThat(violation.kind()).isEqualTo(Kind.ASSERTION);
    assertThat(violation.promise()).isEqualTo("it is sold once");
  }

  private static boolean breaksQuietly() {
    try {
      Require.that(false, "nobody hears");
    } catch (RuntimeException _) {
      // That is the point.
    }
    return true;
  }

  @Test
  void oneThatFailsInAMonitorOrAPredicate() {
    Piece both = alice(() -> new Greeter(1)).and(bob(Idle::new));
    for (Check check :
        List.of(
            Check.named("monitor").of(both.watchedBy("quiet", () -> _ -> breaksQuietly())),
            Check.named("predicate").of(both).invariant("quiet", _ -> breaksQuietly()))) {
      assertThat(violationOf(check, OPTIONS).promise()).contains("nobody hears");
    }
  }

  static final class Prepared {
    @SuppressWarnings("StaticAssignmentOfThrowable") // Users may do so.
    static final BrokenPromise FULL = new BrokenPromise("there is room");

    private Prepared() {}
  }

  @Test
  void butNotOneThatAnInitializerKeepsForLater() {
    assertThat(catching(it -> it.mark(Prepared.FULL.getMessage())).run(OPTIONS).violation())
        .isEmpty();
  }

  static final class OffersTwice extends Idle implements Spontaneous {
    @Override
    public void offer(Actions actions) {
      try {
        actions.may("rest", _ -> {});
        actions.may("rest", _ -> {});
      } catch (RuntimeException _) {
        // One of the two steps would be lost.
      }
    }
  }

  @Test
  void twoStepsOfOneName() {
    Piece model = Piece.model("twice").bind(_ -> new OffersTwice(), ALICE).start(ALICE.at(0));
    assertThat(Check.named("twice").of(model).run(OPTIONS).violation().orElseThrow().detail())
        .contains("two steps are called");
  }

  @Test
  void whatANodeThrowsTooMayBeCaught() {
    assertThat(catching(it -> it.choose(0)).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }
}
