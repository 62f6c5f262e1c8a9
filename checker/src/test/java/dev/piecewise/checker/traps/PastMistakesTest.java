package dev.piecewise.checker.traps;

import static dev.piecewise.checker.Violation.Kind.ASSERTION;
import static dev.piecewise.checker.Violation.Kind.COMPOSITION;
import static dev.piecewise.checker.Violation.Kind.INVARIANT;
import static dev.piecewise.checker.Violation.Kind.MONITOR;
import static dev.piecewise.checker.Violation.Kind.NONDETERMINISM;
import static dev.piecewise.checker.traps.Toy.A;
import static dev.piecewise.checker.traps.Toy.B;
import static dev.piecewise.checker.traps.Toy.C;
import static dev.piecewise.checker.traps.Toy.START;
import static dev.piecewise.checker.traps.Toy.model;
import static dev.piecewise.checker.traps.Toy.real;
import static dev.piecewise.checker.traps.Toy.says;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.checker.traps.Toy.Reaction;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Require;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Each of these is a mistake that the checker once made. See journal/checking-the-checker.md. */
class PastMistakesTest extends Trap {
  private static final Object UP = new Object();
  private static final Object DOWN = new Object();
  private static final Bytes KEY = Bytes.of("key");

  private enum Election {
    RETRY
  }

  private enum Transfer {
    RETRY
  }

  @Test
  void aMachineThatStoppedStartsAgainAfterACrash() {
    Reaction greetsAndStops =
        (_, context) -> {
          context.send(B.at(1), "hello");
          context.stop();
        };
    Piece system =
        real("a", A.at(0), Map.of(START, greetsAndStops)).and(real("b", B.at(1), Map.of()));

    assertBreaks(
        crashingOnce(check(system), 0, Crash.INTACT_DISK)
            .invariant("one greeting", view -> heard(view, B.at(1)).size() < 2),
        INVARIANT);
  }

  @Test
  void aModelNeedNotExplainTheCrashOfANodeThatItDoesNotUse() {
    Piece withHelper = real("a", A.at(0), Map.of()).and(real("helper", C.at(1), Map.of())).hide(C);

    assertHolds(
        crashingOnce(
            check(withHelper).refines(model("m", A.at(0), Map.of())), 1, Crash.INTACT_DISK));
  }

  @Test
  void aHandlerIsCutEvenIfTheWholeOfItWouldExceedABound() {
    Reaction floods =
        (toy, context) -> {
          toy.kept = context.disk().get(KEY);
          if (toy.kept == null) {
            context.disk().put(KEY, "written");
            says(A.at(0), "one", "two").to(toy, context);
          }
        };
    Check check =
        crashingOnce(check(real("a", A.at(0), Map.of(START, floods))), 0, Crash.INTACT_DISK)
            .search(Search.exhaustive(Bounds.standard().crashes(1).queued(1)));

    assertBreaks(
        check.invariant("nothing survives", view -> view.only(Toy.class).kept == null), INVARIANT);
  }

  @Test
  void anInvariantThatCountsMessagesSeesThemLost() {
    Reaction passesOn =
        (toy, context) -> {
          toy.kept = "passed on";
          context.send(B.at(1), "token");
        };
    Check check =
        check(real("a", A.at(0), Map.of(START, passesOn)).and(real("b", B.at(1), Map.of())))
            .faults(Faults.lossy());

    assertBreaks(
        check.invariant(
            "the token is somewhere",
            view ->
                view.at(A.at(0), Toy.class).kept == null
                    || view.inFlight() + heard(view, B.at(1)).size() == 1),
        INVARIANT);
  }

  /** One handler writes a row, and then sends a token to another node. */
  private static Check sendingTokens() {
    Reaction once =
        (toy, context) -> {
          toy.kept = context.disk().get(KEY) == null ? "sent" : "restarted";
          if (toy.kept.equals("sent")) {
            context.disk().put(KEY, "sent");
            context.send(B.at(1), "token");
          }
        };
    return check(real("a", A.at(0), Map.of(START, once)).and(real("b", B.at(1), Map.of())))
        .faults(Faults.lossy());
  }

  private static boolean keeps(View view, String word) {
    return word.equals(view.at(A.at(0), Toy.class).kept);
  }

  @Test
  void aGoalThatCountsMessagesSeesThemLost() {
    assertHolds(
        sendingTokens()
            .reaches(
                "the token is lost",
                view -> keeps(view, "sent") && view.inFlight() + heard(view, B.at(1)).size() == 0));
  }

  @Test
  void soDoesAGuardOfDamage() {
    assertBreaks(
        crashingOnce(sendingTokens(), 0, Crash.EMPTY_DISK)
            .damageOnlyWhen(
                "the token is lost",
                view -> keeps(view, "sent") && view.inFlight() + heard(view, B.at(1)).size() == 0)
            .invariant("no crash", view -> view.crashes() == 0),
        INVARIANT);
  }

  @Test
  void noCopyIsMadeInHindsightBehindAGuardThatCountedMessages() {
    Reaction sends =
        (toy, context) -> {
          toy.kept = "sent";
          context.send(B.at(1), "token");
        };
    Bounds bounds = Bounds.standard().crashes(1).damagedDisks(1).duplicates(3);
    Check check =
        check(real("a", A.at(0), Map.of(START, sends)).and(real("b", B.at(1), Map.of())))
            .faults(Faults.lossy().crashing(Crash.EMPTY_DISK).onNodes(1))
            .damageOnlyWhen("all is over", view -> keeps(view, "sent") && view.inFlight() == 0)
            .invariant(
                "nothing comes later",
                view -> view.crashes() == 0 || heard(view, B.at(1)).isEmpty());

    assertHolds(check.search(Search.exhaustive(bounds)));
    Result deep = check.search(Search.deep(bounds, 5_000, 20)).run(options());
    assertThat(deep.verdict().passed()).as(deep.report()).isTrue();
  }

  @Test
  void aHandlerThatEndsTheSearchCanStillBeCut() {
    assertBreaks(
        crashingOnce(sendingTokens(), 0, Crash.INTACT_DISK)
            .onlyWhile("nothing is sent", view -> !keeps(view, "sent"))
            .invariant("no row survives", view -> !keeps(view, "restarted")),
        INVARIANT);
  }

  @Test
  void soCanOneThatEndsTheTimeForDamage() {
    Reaction sends =
        (toy, context) -> {
          toy.kept = "sent";
          context.send(B.at(1), "token");
          context.send(B.at(1), "receipt");
        };
    Reaction asks = says(A.at(0), "send");
    Check check =
        check(
                real("a", A.at(0), Map.of("send", sends))
                    .and(real("b", B.at(1), Map.of(START, asks))))
            .faults(Faults.lossy());

    assertBreaks(
        crashingOnce(check, 0, Crash.EMPTY_DISK)
            .damageOnlyWhen("nothing is sent", view -> !keeps(view, "sent"))
            .invariant(
                "a knows of its token",
                view -> heard(view, B.at(1)).isEmpty() || keeps(view, "sent")),
        INVARIANT);
  }

  @Test
  void crashesThatAreNotCountedAreNotSaidToBeNone() {
    Check check = crashingOnce(check(real("a", A.at(0), Map.of())), 0, Crash.INTACT_DISK);
    Search unlimited = Search.exhaustive(Bounds.standard().crashes(Bounds.UNLIMITED));

    for (Check asking :
        List.of(
            check.search(unlimited).invariant("no crash", view -> view.crashes() == 0),
            check.finishes("no crash", view -> view.crashes() == 0))) {
      assertThatThrownBy(() -> asking.run(options()))
          .isInstanceOf(CompositionError.class)
          .hasMessageContaining("crashes()");
    }
  }

  @Test
  void aShortenedTraceStillDamagesDisksOnlyWhenItMay() throws IOException {
    Check check =
        crashingOnce(
                check(
                    real("a", A.at(0), Map.of())
                        .and(real("b", B.at(1), Map.of(START, says(B.at(1), "ready"))))),
                0,
                Crash.EMPTY_DISK)
            .invariant("no crash", view -> view.crashes() == 0);

    Result result =
        assertBreaks(
            check.damageOnlyWhen("ready", view -> !heard(view, B.at(1)).isEmpty()), INVARIANT);

    assertThat(Files.readString(result.trace().orElseThrow())).contains("deliver \"ready\"");
    assertThat(
            check
                .damageOnlyWhen("never", _ -> false)
                .replay(result.trace().orElseThrow())
                .violation())
        .isEmpty();
  }

  @Test
  void aShortenedTraceStaysWithinTheConstraints() throws IOException {
    Check check =
        check(
                real("a", A.at(0), Map.of(START, says(A.at(0), "go"), "go", says(A.at(0), "gone")))
                    .and(real("b", B.at(1), Map.of(START, says(B.at(1), "ready")))))
            .onlyWhile(
                "nobody goes early",
                view ->
                    !heard(view, A.at(0)).contains("go") || heard(view, B.at(1)).contains("ready"))
            .invariant("not gone", view -> !heard(view, A.at(0)).contains("gone"));

    Result result = assertBreaks(check, INVARIANT);

    assertThat(Files.readString(result.trace().orElseThrow())).contains("deliver \"ready\"");
  }

  @Test
  void aReplayTellsApartInputsThatPrintAlike() {
    Reaction armsBoth =
        (_, context) -> {
          context.setTimer(Election.RETRY, Duration.ZERO);
          context.setTimer(Transfer.RETRY, Duration.ZERO);
        };
    for (Object culprit : List.of(Election.RETRY, Transfer.RETRY)) {
      Reaction cancelsTheOther =
          (_, context) -> {
            context.cancel(culprit);
            context.soon("looked");
          };
      Piece piece = real("a", A.at(0), Map.of(START, armsBoth, "RETRY", cancelsTheOther));

      assertBreaks(
          check(piece)
              .invariant(
                  "one retry", view -> !heard(view, A.at(0)).equals(List.of("RETRY", "RETRY"))),
          INVARIANT);
    }
  }

  @Test
  void aRenamedMachineKnowsItsOwnAddress() {
    Reaction looks =
        (_, context) -> Require.that(context.self(A).equals(C.at(0)), "others can answer");

    assertHolds(check(real("a", A.at(0), Map.of(START, looks)).rename(A, C)));
  }

  @Test
  void objectsThatDifferOnlyInIdentityAreNotTakenForOne() {
    Reaction tosses = (toy, context) -> toy.kept = context.chooseBoolean() ? UP : DOWN;
    Check check = check(real("a", A.at(0), Map.of(START, tosses)));

    assertBreaks(
        check.invariant("never up", view -> !Objects.equals(view.only(Toy.class).kept, UP)),
        NONDETERMINISM);
  }

  @Test
  void aPlanAtAnySizeStillNeedsItsMonitorsChecked() {
    Piece talker = real("a", A.at(0), Map.of(START, says(A.at(0), "secret")));

    assertRefused(
        Plan.named("plan")
            .about(talker.watchedBy("silence", () -> new Forbids("secret")))
            .by(check(talker))
            .atAnySize("it has no size"),
        "monitor \"silence\"");
  }

  @Test
  void aHiddenMessageToASiblingDoesNotVanishWhenItsModelStandsIn() {
    Piece left =
        real("left", A.at(0), Map.of(START, says(C.at(1), "boo")))
            .and(real("left back", C.at(0), Map.of()));
    Piece right =
        real("right", B.at(1), Map.of())
            .and(
                real(
                    "right back",
                    C.at(1),
                    Map.of("boo", (_, _) -> Require.that(false, "it is left in peace"))));
    assertBreaks(check(left.and(right)), ASSERTION);

    assertBreaks(
        check(left.hide(C))
            .refines(model("left model", A.at(0), Map.of()))
            .within(model("right model", B.at(1), Map.of())),
        COMPOSITION);
  }

  @Test
  void aMonitorMustBeCheckedAgainstEveryCrashThatItSeesInTheWhole() {
    Supplier<Monitor> calm =
        () -> event -> Require.that(!(event instanceof Event.Crashed), "nothing crashes");
    Piece actual = real("a", A.at(0), Map.of()).and(real("helper", C.at(1), Map.of())).hide(C);
    Piece model = model("m", A.at(0), Map.of());
    Check used = crashingOnce(check(model.watchedBy("calm", calm)), 1, Crash.INTACT_DISK);
    assertHolds(used);
    assertBreaks(used.of(actual.watchedBy("calm", calm)), MONITOR);

    assertRefused(
        Plan.named("plan")
            .about(actual.watchedBy("calm", calm))
            .by(used, used.of(actual).refines(model)),
        "crashes of nodes [1]");
  }

  @Test
  void aBudgetForCrashesThatCannotHappenIsNotPassedOffAsUsed() {
    Check check =
        check(real("a", A.at(0), Map.of())).search(Search.exhaustive(Bounds.standard().crashes(3)));

    assertThat(assertHolds(check).summary()).contains("no node can crash");
  }

  private record Ballot(int number, String note) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Ballot that && number == that.number;
    }

    @Override
    public int hashCode() {
      return number;
    }
  }

  @Test
  void recordsThatCallThemselvesEqualAreNotTakenForOne() {
    Reaction picks =
        (toy, context) -> toy.kept = new Ballot(1, context.choose(List.of("good", "bad")));
    Check check = check(real("a", A.at(0), Map.of(START, picks)));

    assertBreaks(
        check.invariant(
            "good",
            view ->
                !(view.only(Toy.class).kept instanceof Ballot(_, String note)
                    && note.equals("bad"))),
        NONDETERMINISM);
  }
}
