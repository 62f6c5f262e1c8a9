package dev.piecewise.checker.traps;

import static dev.piecewise.checker.Violation.Kind.ASSERTION;
import static dev.piecewise.checker.Violation.Kind.INVARIANT;
import static dev.piecewise.checker.Violation.Kind.MONITOR;
import static dev.piecewise.checker.Violation.Kind.PROGRESS;
import static dev.piecewise.checker.Violation.Kind.REFINEMENT;
import static dev.piecewise.checker.traps.Toy.A;
import static dev.piecewise.checker.traps.Toy.B;
import static dev.piecewise.checker.traps.Toy.START;
import static dev.piecewise.checker.traps.Toy.model;
import static dev.piecewise.checker.traps.Toy.real;
import static dev.piecewise.checker.traps.Toy.says;
import static dev.piecewise.checker.traps.Toy.saysLater;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.traps.Toy.Reaction;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Traps 7, 8 and 10: claiming more than was searched. */
class ClaimTrapsTest extends Trap {
  private static final Piece FRAIL =
      real(
          "server",
          A.at(0),
          Map.of("ask", (toy, _) -> Require.that(toy.heard.size() <= 2, "it can take two")));
  private static final Piece GREEDY =
      real("client", B.at(1), Map.of(START, saysLater(A.at(0), "ask", "ask", "ask")));
  private static final Piece MODEST =
      model("driver", B.at(1), Map.of(START, saysLater(A.at(0), "ask", "ask")));

  @Test
  void aDriverMustBeDischargedOrOpenlyAssumed() {
    Check driven = check(FRAIL).within(MODEST);
    Plan plan = Plan.named("plan").about(FRAIL).by(driven);
    assertHolds(driven);

    assertRefused(plan, "no check refines it");
    assertThat(plan.assuming(MODEST, "asks as often as anyone").verify())
        .contains("assumed: driver asks as often as anyone");
  }

  @Test
  void aClientThatOutdoesItsDriverFailsToRefineIt() {
    assertBreaks(
        check(GREEDY).refines(MODEST).within(model("sink", A.at(0), Map.of())), REFINEMENT);
  }

  @Test
  void aPassNamesTheBoundsThatCutItOff() {
    Reaction ticks =
        (toy, context) -> {
          Require.that(toy.heard.size() < 3, "it stops in time");
          context.setTimer("tick", Duration.ZERO);
        };
    Check check = check(real("a", A.at(0), Map.of(START, ticks, "tick", ticks)));

    Result result = assertHolds(check.search(Search.exhaustive(Bounds.standard().timers(2))));

    assertThat(result.summary()).contains("timers <= 2", "cut off by timers");
    assertBreaks(check.search(Search.exhaustive(Bounds.standard().timers(3))), ASSERTION);
  }

  @Test
  void samplingAndGivingUpAreNeverCalledExhaustion() {
    Reaction ticks = (_, context) -> context.soon("tick");
    Check endless = check(real("a", A.at(0), Map.of(START, ticks, "tick", ticks)));
    Check finite = check(FRAIL).within(MODEST);
    Search deep = Search.deep(Bounds.standard(), 10, 10);
    Search staged =
        Search.exhaustive(Bounds.standard())
            .from("asked", view -> !heard(view, A.at(0)).isEmpty(), deep, 1);

    assertThat(finite.search(deep).run(options()).verdict()).isEqualTo(Verdict.SAMPLED);
    assertThat(finite.search(staged).run(options()).verdict()).isEqualTo(Verdict.SAMPLED);
    assertThat(endless.run(options().memoryBytes(40_000)).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void doingNothingRefinesAModelButNeitherReachesNorFinishes() {
    Check check = check(real("idle", B.at(1), Map.of())).refines(MODEST).within(FRAIL);

    assertHolds(check);
    assertNeverReaches(check.reaches("a request", view -> !heard(view, A.at(0)).isEmpty()));
    assertBreaks(check.finishes("a request", view -> !heard(view, A.at(0)).isEmpty()), PROGRESS);
  }

  /** The stated limit: each waits for the other, and each one's model goes first. */
  @Test
  void aLegalCircleSaysNothingAboutProgress() {
    Piece left = real("left", A.at(0), Map.of("go", says(B.at(1), "go")));
    Piece right = real("right", B.at(1), Map.of("go", says(A.at(0), "go")));
    Piece eagerLeft = model("eager left", A.at(0), Map.of(START, saysLater(B.at(1), "go")));
    Piece eagerRight = model("eager right", B.at(1), Map.of(START, saysLater(A.at(0), "go")));
    Check one = going(check(left).refines(eagerLeft).within(eagerRight));
    Check other = going(check(right).refines(eagerRight).within(eagerLeft));
    Plan plan = Plan.named("plan").about(left, right).by(one, other);

    assertThat(plan.run(options())).allMatch(result -> result.verdict() == Verdict.EXHAUSTED);
    assertThat(plan.verify()).contains("Progress does not compose");
    assertBreaks(going(check(left.and(right))), PROGRESS);
  }

  private static Check going(Check check) {
    return check.finishes(
        "both go", view -> view.all(Toy.class).stream().noneMatch(toy -> toy.heard.isEmpty()));
  }

  @Test
  void endlessTalkIsALivelockAndALongWaitIsNot() {
    Reaction bounces =
        (toy, context) -> {
          toy.heard.clear();
          context.send(context.self(A).on(1 - context.self().node()), "ball");
        };
    Map<String, Reaction> player = Map.of(START, bounces, "ball", bounces);
    Reaction counts =
        (toy, context) -> {
          toy.heard.clear();
          toy.kept = toy.kept instanceof Integer count ? count + 1 : 0;
          context.setTimer("tick", Duration.ZERO);
        };
    Check waiting =
        check(real("a", A.at(0), Map.of(START, counts, "tick", counts)))
            .search(Search.exhaustive(Bounds.standard().timers(1)));

    assertBreaks(
        check(real("a", A.at(0), player).and(real("b", A.at(1), player)))
            .finishes("the game ends", _ -> false),
        PROGRESS);
    assertHolds(
        waiting.finishes(
            "a long count",
            view -> view.only(Toy.class).kept instanceof Integer count && count >= 15_000));
  }

  /** Says one of two words, and later a third. Between the two it has forgotten which. */
  private static Piece forgetful(String one, String other) {
    Reaction picks =
        (_, context) -> {
          context.send(B.at(1), context.chooseBoolean() ? one : other);
        };
    return real("a", A.at(0), Map.of(START, picks, "again", says(B.at(1), "last")));
  }

  private static Piece echo() {
    Reaction forgets =
        (toy, context) -> {
          toy.heard.clear();
          context.send(A.at(0), "again");
        };
    return model("echo", B.at(1), Map.of("safe", forgets, "risky", forgets));
  }

  @Test
  void statesThatDifferOnlyInAMonitorAreBothExplored() {
    for (Piece piece : List.of(forgetful("safe", "risky"), forgetful("risky", "safe"))) {
      assertBreaks(
          check(piece.watchedBy("care", () -> new Forbids("risky", "last"))).within(echo()),
          MONITOR);
    }
  }

  @Test
  void statesThatDifferOnlyInTheModelAreBothExplored() {
    Reaction remembers =
        (toy, context) -> {
          toy.kept = context.chooseBoolean() ? "safe" : "risky";
          context.send(B.at(1), (String) toy.kept);
        };
    Reaction careful =
        (toy, context) -> context.send(B.at(1), toy.kept.equals("safe") ? "last" : "sorry");
    Piece model = model("careful", A.at(0), Map.of(START, remembers, "again", careful));

    for (Piece piece : List.of(forgetful("safe", "risky"), forgetful("risky", "safe"))) {
      assertBreaks(check(piece).refines(model).within(echo()), REFINEMENT);
    }
  }

  @Test
  void statesThatDifferOnlyInTheirBudgetsAreBothExplored() {
    Reaction twoWays =
        (_, context) -> {
          context.setTimer("there", Duration.ZERO);
          context.soon("detour");
        };
    Reaction detours =
        (_, context) -> {
          context.cancel("there");
          context.soon("there");
        };
    Reaction arrives =
        (toy, context) -> {
          toy.heard.clear();
          context.cancel("detour");
          context.setTimer("bug", Duration.ZERO);
        };
    Piece piece = real("a", A.at(0), Map.of(START, twoWays, "detour", detours, "there", arrives));

    assertBreaks(
        check(piece)
            .search(Search.exhaustive(Bounds.standard().timers(1)))
            .invariant("no bug", view -> !heard(view, A.at(0)).contains("bug")),
        INVARIANT);
  }

  @Test
  void statesWithEqualHashCodesAreBothExplored() {
    assertThat("Aa").hasSameHashCodeAs("BB");
    Piece piece =
        real(
            "a",
            A.at(0),
            Map.of(START, (toy, context) -> toy.kept = context.choose(List.of("Aa", "BB"))));

    assertHolds(
        check(piece)
            .reaches("one", view -> "Aa".equals(view.only(Toy.class).kept))
            .reaches("the other", view -> "BB".equals(view.only(Toy.class).kept)));
  }

  @Test
  void visibleStepsOfDifferentMachinesAreTriedInBothOrders() {
    Piece both =
        real("a", A.at(0), Map.of(START, says(A.at(0), "a")))
            .and(real("b", B.at(1), Map.of(START, says(B.at(1), "b"))));

    assertBreaks(check(both.watchedBy("order", () -> new Forbids("a", "b"))), MONITOR);
    assertBreaks(check(both.watchedBy("order", () -> new Forbids("b", "a"))), MONITOR);
  }
}
