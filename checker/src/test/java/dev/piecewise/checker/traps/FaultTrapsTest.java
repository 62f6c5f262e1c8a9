package dev.piecewise.checker.traps;

import static dev.piecewise.checker.Violation.Kind.ASSERTION;
import static dev.piecewise.checker.Violation.Kind.INVARIANT;
import static dev.piecewise.checker.Violation.Kind.MONITOR;
import static dev.piecewise.checker.Violation.Kind.PROGRESS;
import static dev.piecewise.checker.Violation.Kind.REFINEMENT;
import static dev.piecewise.checker.traps.Toy.A;
import static dev.piecewise.checker.traps.Toy.B;
import static dev.piecewise.checker.traps.Toy.C;
import static dev.piecewise.checker.traps.Toy.START;
import static dev.piecewise.checker.traps.Toy.model;
import static dev.piecewise.checker.traps.Toy.real;
import static dev.piecewise.checker.traps.Toy.says;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.traps.Toy.Reaction;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Traps 1, 5 and 6: a world that is kinder than the real one. */
class FaultTrapsTest extends Trap {
  private static final Bytes KEY = Bytes.of("key");

  private static Check oneThenTwo(int receiversNode) {
    Ref<String> receiver = B.at(receiversNode);
    return check(
        real("sender", A.at(0), Map.of(START, says(receiver, "one", "two")))
            .and(real("receiver", receiver, Map.of())));
  }

  @Test
  void onlyLocalLinksKeepOrder() {
    assertHolds(
        oneThenTwo(0).invariant("in order", view -> heard(view, B.at(0)).indexOf("two") != 0));
    assertBreaks(
        oneThenTwo(1).invariant("in order", view -> heard(view, B.at(1)).indexOf("two") != 0),
        INVARIANT);
  }

  @Test
  void localLinksAreNotCausal() {
    Reaction tellsBoth =
        (_, context) -> {
          context.send(C.at(0), "cause");
          context.send(B.at(0), "go");
        };
    Piece system =
        real("a", A.at(0), Map.of(START, tellsBoth))
            .and(real("b", B.at(0), Map.of("go", says(C.at(0), "effect"))))
            .and(real("c", C.at(0), Map.of()));

    assertBreaks(
        check(system).invariant("cause first", view -> heard(view, C.at(0)).indexOf("effect") != 0),
        INVARIANT);
  }

  @Test
  void aLossyNetworkLosesAndDuplicates() {
    Check lossy =
        oneThenTwo(1)
            .faults(Faults.lossy())
            .search(Search.exhaustive(Bounds.standard().duplicates(1)));

    assertBreaks(lossy.finishes("both arrive", view -> heard(view, B.at(1)).size() >= 2), PROGRESS);
    assertBreaks(
        lossy.invariant("at most once", view -> heard(view, B.at(1)).size() <= 2), INVARIANT);
  }

  @Test
  void aPlanHasOneNetworkAndOneKindOfCrash() {
    Check check = oneThenTwo(1);
    Plan plan = Plan.named("plan").about(check.subject()).by(check);

    assertRefused(plan.by(check.faults(Faults.lossy())), "same faults");
    assertRefused(plan.by(crashingOnce(check, 0, Crash.INTACT_DISK)), "same faults");
    assertRefused(
        Plan.named("plan")
            .about(check.subject())
            .by(
                crashingOnce(check, 0, Crash.INTACT_DISK),
                crashingOnce(check, 1, Crash.INTACT_DISK)),
        "same faults");
  }

  /** A voter that must never vote twice. It answers before or after its vote is durable. */
  private static Check voter(boolean waitsForSync, Crash crash) {
    Reaction votes =
        (toy, context) -> {
          if (context.disk().get(KEY) == null) {
            context.disk().put(KEY, "voted");
            context.disk().sync("synced");
            if (!waitsForSync) {
              context.send(B.at(1), "vote");
            }
          }
        };
    Piece voter =
        real(
            "voter",
            A.at(0),
            waitsForSync
                ? Map.of(START, votes, "synced", says(B.at(1), "vote"))
                : Map.of(START, votes));
    return crashingOnce(
        check(
            voter
                .and(real("teller", B.at(1), Map.of()))
                .watchedBy("one vote", () -> new Forbids("vote", "vote"))),
        0,
        crash);
  }

  @Test
  void aCrashLosesWhatWasNotSynced() {
    assertBreaks(voter(false, Crash.INTACT_DISK), MONITOR);
    assertHolds(voter(true, Crash.INTACT_DISK));
  }

  @Test
  void anEmptyOrOlderDiskLosesWhatWasSynced() {
    assertBreaks(voter(true, Crash.EMPTY_DISK), MONITOR);
    assertBreaks(voter(true, Crash.OLDER_DISK), MONITOR);
  }

  @Test
  void aCrashCanFallBetweenTwoSends() {
    Check check = crashingOnce(oneThenTwo(1), 0, Crash.FOR_GOOD);

    assertBreaks(
        check.finishes(
            "both or neither", view -> view.inFlight() == 0 && heard(view, B.at(1)).size() != 1),
        PROGRESS);
  }

  @Test
  void machinesOfOneNodeCrashTogetherAndLoseTheirMessages() {
    Check check = crashingOnce(oneThenTwo(0), 0, Crash.FOR_GOOD);

    assertHolds(
        check
            .invariant(
                "all or nothing",
                view ->
                    view.crashes() == 0
                        ? view.all(Toy.class).size() == 2
                        : view.all(Toy.class).isEmpty() && view.inFlight() == 0)
            .reaches("a crash", view -> view.crashes() == 1));
  }

  @Test
  void aModelMustAllowForWhatACrashMakesTheCodeForget() {
    Reaction greetsOnce =
        (_, context) -> {
          if (context.disk().get(KEY) == null) {
            context.disk().put(KEY, "greeted");
            context.disk().sync("synced");
          }
        };
    Check check =
        check(real("forgetful", A.at(0), Map.of(START, says(B.at(1), "hello"))))
            .refines(
                model(
                    "at most once",
                    A.at(0),
                    Map.of(START, greetsOnce, "synced", says(B.at(1), "hello"))))
            .within(model("listener", B.at(1), Map.of()));

    assertHolds(check);
    assertBreaks(crashingOnce(check, 0, Crash.INTACT_DISK), REFINEMENT);
  }

  @Test
  void aLeaseFailsHoweverLongItsMargin() {
    Reaction holds = (_, context) -> context.setTimer("expired", Duration.ofMillis(1));
    Reaction waits = (_, context) -> context.setTimer("take over", Duration.ofDays(1));
    Piece system =
        real("holder", A.at(0), Map.of(START, holds))
            .and(real("heir", B.at(1), Map.of(START, waits)));

    assertBreaks(
        check(system)
            .invariant(
                "one holder", view -> heard(view, B.at(1)).size() <= heard(view, A.at(0)).size()),
        INVARIANT);
  }

  @Test
  void aTimerFiresOnceAndNotAfterItIsCancelled() {
    Reaction arms =
        (_, context) -> {
          context.setTimer("kept", Duration.ZERO);
          context.setTimer("kept", Duration.ZERO);
          context.setTimer("cancelled", Duration.ZERO);
          context.cancel("cancelled");
        };

    assertHolds(
        check(real("a", A.at(0), Map.of(START, arms)))
            .invariant(
                "only the kept one",
                view -> List.of(List.of(), List.of("kept")).contains(heard(view, A.at(0))))
            .reaches("it fires", view -> !heard(view, A.at(0)).isEmpty()));
  }

  @Test
  void aClockMayGoBackButOnlyAmongTheReadingsGiven() {
    Reaction reads =
        (_, context) -> {
          long before = context.clockMillis();
          Require.that(context.clockMillis() >= before, "time goes on");
        };
    Check check = check(real("a", A.at(0), Map.of(START, reads)));

    assertBreaks(check.clockReadings(0, 5), ASSERTION);
    assertBreaks(check.clockReadingsOn(0, 0, 5), ASSERTION);
    assertHolds(check.clockReadingsOn(1, 0, 5));
    assertHolds(check);
  }
}
